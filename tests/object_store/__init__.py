"""Fault tests of examples/object_store on real processes."""
