"""The command-line tool for clustermap. docs/clustermapctl.md describes it."""
