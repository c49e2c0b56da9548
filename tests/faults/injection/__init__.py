"""A cluster on one machine, and the faults that it undergoes."""
