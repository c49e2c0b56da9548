"""The reference workload on several machines, next to etcd and plain TCP."""
