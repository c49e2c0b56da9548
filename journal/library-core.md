# One core under the C++, C and Python clients

Status: current. Commit: eaf0e9c.

**Problem.** `Client` owned its thread, its mutex and its staleness bit, and the Python subscriber repeated the protocol
with other rules. Measured on 0.1: after SIGSTOP, `wait_until_fresh()` returned epoch 2 when 102 was acknowledged; a forked
child never got as far as a client of its own; a blocked `on_epoch` was then called 1,025 times before it reached the
newest map; and a daemon that shut down during an automatic boot was marked up after its exit.

**Decision.** `client::Subscription` has no thread and one pollable descriptor. `Client` adds a thread and blocking waits,
the C interface adds nothing, and Python calls the C interface through `ctypes`.

| Question | Options | Choice |
| --- | --- | --- |
| A forked child | Restart the threads in the child; make the inherited client stale and inert | Inert. A restarted client would share its instance id, sockets and cache with the parent, so a barrier that the parent confirms would not hold in the child |
| Destroying it there | Take every lock in `pthread_atfork`; leak the object | Leak, and close only the cache's lock. The application's callbacks can hold any lock at the fork |
| New options and status fields | Extend the two structs and raise the soname; add structs | `ExtendedOptions` and `DaemonStatus`. The first draft extended the structs, which would have crashed every program compiled against 0.1 |
| The cache's high-water mark while attached | Write it at each epoch; defer to the agent's | Defer, because an attached client has no wakeup per epoch. After a crash it takes the agent's map, or waits for a confirmation that is later than its own start |
| Python's `state` | One epoch per `receive_update`; the newest map | The newest. The core answers barriers and staleness for its newest map, so a lagging `state` would have been reported fresh |

**A wrong guess.** The daemon's notices were examined only once per second. A process whose successor booted within that
second had never seen its own boot, and took the id back. They are now examined when the phase becomes `kUp`.
