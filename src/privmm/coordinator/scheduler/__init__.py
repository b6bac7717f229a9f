"""A scheduler process: it carries the events and commands of the Scheduler. It never has a key or a value."""
