# A name server ended a C application with SIGPIPE

Status: current. Found by a model reviewing the fix for [slow name servers](slow-name-server.md).

**Symptom.** A name server sent FIN and then RST before the library had written its query over TCP. An application on
the C interface with the default action for `SIGPIPE` ended. Truncated UDP answers led there in 0.4 too. The support for
`options use-vc` added a second way.

**Cause.** c-ares 1.18 sends over TCP with `writev()`, on the application's thread.

**Fix.** The resolver gives c-ares socket functions that send with `MSG_NOSIGNAL`. The library's other sockets already
did.

**Test.** `test_reset_by_a_name_server_raises_no_sigpipe` in `tests/integration/test_names.py`.
