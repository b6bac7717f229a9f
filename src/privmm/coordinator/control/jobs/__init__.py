"""The leader's handling of jobs: queueing, planning, sharings and their holders, commits and streams."""
