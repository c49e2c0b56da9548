"""Python client of clustermap."""
