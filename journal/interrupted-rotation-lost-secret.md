# An interrupted `token rotate` lost the new secret

**Found by** a model reading `clustermapctl`, and reproduced with a server that withholds its response.

**Cause.** The secret was printed only with a result or an unknown outcome. After Ctrl-C the command could still be applied, and
nobody had the token, which locks out a cluster's only admin.

**Fix.** The secret is printed on an interrupt. During a write, SIGTERM and SIGHUP are handled like Ctrl-C, so they also print the
request id. Only `--secret-file` survives SIGKILL.

**Cost.** After those signals, a write exits with 143 or 129 instead of dying by the signal.

**Test.** `test_clustermapctl_input.py::test_interrupted_rotation_prints_the_secret`.
