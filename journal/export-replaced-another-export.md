# An export replaced the installed export of another member

**Found by** a model that tested the fixes of S2 and S4.

**Symptom.** Two members were exported to one prepared machine. The second `install` succeeded, and renamed the only store of the
first that could start to `data/retired-TIME/`.

**Cause.** `install` took every store with a valid permit for its own earlier attempt.

**Fix.** It checks that store's owner first.

**Cost.** None.

**Test.** `test_export_does_not_replace_the_installed_export_of_another_member`.
