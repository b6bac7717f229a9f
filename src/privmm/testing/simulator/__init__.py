"""A cluster in simulated time. The planner, the job queue, the scheduler, the workers' caches and the shards'
grant windows are the production code; processors, disks and links are modelled.
"""
