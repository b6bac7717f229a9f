"""The metadata store: its records, its in-memory mirror, and the SQLite and etcd back ends."""
