# A restore denied the restoring member's own key

**Found by.** A model testing the operator's tools.

**Symptom.** `backup restore` succeeded, and the other members refused the only member that had the history. Either a
member had been down when a mistaken denial was lifted before the backup, or the machine was installed with a certificate that
was revoked after the backup.

**Cause.** The restore took the revocations of every file, also of those older than the source, and did not check its own key.

**Fix.** A store or a cache that precedes the source supplies no revocation, nor do the identical entries of the
`revocations.bin` beside such a store. That file has no index, so all its other entries still count. If the member's key is
denied in the result, a restore of several members stops before it changes anything, and asks for a new certificate.

**Cost.** None.

**Independent test.** A model tried denials of a lost history, of a restored one and after a lifting, each shown only by a store, a
cache or a `revocations.bin`, and the restore kept all of them.

A restore that was repeated before the member's first quorum still revived the lifted denials of its `revocations.bin`, because
the first had archived the store beside it. Now an intact archive that precedes the source counts too. Only an entry with the
same value, which has the time of the denial, is ignored.

**Test.** `tests/integration/test_restore_denied_keys.py`.
