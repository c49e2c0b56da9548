# An empty sender was recorded as the origin of a snapshot

Status: current. Found by the simulator, with seeds 845 and 1376.

An empty member restarted its download without end. From the traces and the code: its first sender had lost its disk too, and
its empty snapshot had no `restored_pool_id`. It counted as a sender of release 0.4, so every later sender counted as another
history. A real member then starts again with an empty store, which the simulator does not model.

The receiver now discards a snapshot with an `applied_index` of 0 before it records the origin. Both seeds fail without that.
