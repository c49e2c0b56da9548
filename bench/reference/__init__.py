"""The reference workload against clustermap, etcd and plain TCP. docs/benchmark.md gives the method."""
