# A restore copied a key that another survivor had withdrawn

**Found by.** A model running random sequences of restores.

**Symptom.** A history that started with `--prefer-cache` rotated a client's and an agent's key. The next restore read its store,
but took the previous keys from an earlier history's store.

**Cause.** The cache had replaced the source's version, so that history counted as never having had the credential.

**Fix.** A survivor that started with the access of another survivor's change, and has changed it since, replaces that change.

**Cost.** None.

**Test.** `tests/integration/test_restore_branches.py`:
`test_rotation_after_a_preferred_cache_supersedes_the_key_of_an_earlier_history`.
