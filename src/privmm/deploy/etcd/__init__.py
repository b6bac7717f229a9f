"""The etcd member that a coordinator hosts."""
