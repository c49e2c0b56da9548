"""The fault test: a recorded workload, fault injection, and a checker of the history. See docs/testing.md."""
