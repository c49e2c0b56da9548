"""The write gap after a fault, for clustermap, etcd and ZooKeeper."""
