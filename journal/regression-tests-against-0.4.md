# Whether the regression tests fail without their fixes

Many bug files name a test, and do not say that it failed before the fix. A model that wrote none of the fixes checked those of the
bugs that were known at the start of 0.5.

| Method | Result |
| --- | --- |
| 88 integration tests on the programs of 0.4.0 | 70 failed in a check. Ten could not run, and three are expected failures. Five passed: they check that a fix refuses no safe work, or an older limit |
| 12 unit and simulation tests, compiled against 0.4.0 | All failed |
| The fix reverted for four others, which need newer code | All failed |

The tests of the Python client's responses, `import`, `undo`, the capacity check and a global client could not run on 0.4.0. The
scripts that first showed those bugs no longer show them. The tests of an enroller's session proofs and of the store format that
release 0.2 refuses were not checked, and have no such script.
