"""The client of an etcd cluster."""
