# A stalled disk blocked `/metrics`

**Found by** a model testing the core.

**Symptom.** Once a client connected to any member, `/metrics`, `/v1/epochs` and `/v1/sessions` hung on a member whose disk
stalled.

**Cause.** One thread wrote `instances.table` and rendered those responses.

**Fix.** The table has its own thread.

**Cost.** One thread per gateway. `/v1/instances` still waits for the disk.

**Test.** `test_power_loss.py`: `test_metrics_are_served_while_the_instance_table_waits_for_the_disk`.
