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

**A repeated restore.** One that was repeated before the member's first quorum revived the lifted denials of its `revocations.bin`,
because the first restore had replaced the store beside it. A restore now removes the lifted denials from its member's file.

**Test.** `tests/integration/test_restore_denied_keys.py`.

**A failed attempt.** For the repeated restore, any intact archived store that precedes the source made an equal entry of `revocations.bin`
outdated. A model then lost a denial with it: one that was repeated after the restore of an older backup has the archived store's value, and
the file is its only evidence once `data/store` is lost. That is worse than a revived denial, so the change was undone.
`test_archived_store_does_not_hide_a_repeated_denial` fails with it.
