"""A coordinator's membership of the cluster: registration, leases, resignation and erasure."""
