# The Python subscriber swallowed a signal and lost a record

**Found by** a model testing the clients with one Ctrl-C during a snapshot. A fresh `state` lacked a fence.

**Cause.** Records arrive through a ctypes callback, and ctypes discards an exception in it and continues. `DaemonPgs` had the
same defect. An exception elsewhere in an update could also leave `state` partly changed, and `wait_for_epoch` dropped the updates
that it had collected when it raised, also on a timeout.

**Fix.** `interrupts.py` raises a callback's exception after the C call. A `try` in the callback is not enough, because a handler
can raise on entry, so the main thread also captures `sys.unraisablehook`. A map stays pending until all its changes are applied
in one step that runs no bytecode. `DaemonPgs` keeps its previous map, and rebuilds its native state from it after an exception.

A worker thread for each update was rejected for its cost, and a new C function because the package would then need a newer library.

**Cost.** One more Python call for each record, on the Python subscriber's delivery path. `DaemonPgs` holds one map.

**Tests.** `test_python_interrupts.py` raises at every point where a handler can run.
