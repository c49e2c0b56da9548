"""Gray failures: the leader stays in contact, but is slow."""
