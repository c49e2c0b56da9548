# A restore ignored the revocation of a credential that came from a cache

**Found by.** A model running random sequences of restores.

**Symptom.** One restore kept a client's and an agent's later keys, and a second took them from that history's cache. They were
revoked after the next backup. A third restore revived both, although the member's own store showed the revocations.

**Cause.** Such a copy has the version of its origin, and a cache lacks the system record that names it. That version was in no
range of the second history, so none of its stores seemed to have had the credential.

**Fix.** A history also had the versions in its start states, and the origin of each copy in its cache. A later store of the
source's own history had every credential of the source. With `--prefer-cache`, a restore records the origin of a copy of a
replaced version.

**Cost.** None.

**Test.** `tests/integration/test_restore_branches.py`:
`test_deletion_is_kept_after_a_cache_has_supplied_the_rotation_of_an_earlier_restore` and
`test_rotation_of_a_cached_copy_applies_to_the_backup_of_its_origin`.
