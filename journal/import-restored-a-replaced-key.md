# A resumed import restored a removed daemon with the key of `daemon.replace`

**Found by.** A model testing the clients.

**Symptom.** A file created a daemon without a key and then replaced it with one. After the daemon's removal, the resumed
import exited with 0, and the key was valid again.

**Cause.** Only a `daemon.create` with a key [counted as a credential](incomplete-import-restored-credentials.md).

**Fix.** Any command of the file that gives the daemon a `public_key` does.

**Cost.** Such a daemon is not created again even if the earlier run stopped before its key was set.

**Test.** `test_import_resumption.py`: `test_rerun_does_not_restore_the_key_of_a_replacement`.
