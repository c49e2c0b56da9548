# Four tests failed on a loaded machine

Found by a model running `scripts/test` in a new Debian root, at a load average of about 100.

**Three could not bind a killed member's port.** The harness took a process whose main thread was a zombie as ended, but its other
threads keep its sockets. A process built for the purpose confirmed that `pgrep --runstates` omits it. The harness now waits for
every thread.

**One compared the health of two members at two times.** Some warnings are local and transient. The log did not show which one
differed. The test now waits for equal responses.
