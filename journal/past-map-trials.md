# A past map that only the library crashes on

Status: current. Commit: 0924cf4.

In 0.3 a crash on a past map ended the application, and left a mark in the cache directory, after which later processes
forked first. Without that directory every such fetch ended it, and an endless loop blocked its event loop.

| Option | Result |
| --- | --- |
| Signal handlers in the library, or a child that shares the memory | Cheap, but the application would continue after a stray write, or with an abandoned lock of `malloc`. Not built |
| A helper executable | The base map would have to be sent to it, and the library would no longer be one file. Not built |
| A trial in a forked child for each page (416f9e9) | No crash, but see the cost below |
| The same, except for epochs that this code has already indexed during the life of the process | Chosen |

The guess was 10 ms of `fork()` for each GiB of the application. These are medians of 21 calls of `fetch_past_map` by a
direct subscriber, in ms, over three runs on a virtual machine with 4 KiB pages and a load average of 100 to 170.

| Further memory of the application | 0.3 | Always a trial | Now, an epoch before the start | Now, a later epoch |
| --- | --: | --: | --: | --: |
| None | 0.7 to 1.2 | 6.1 to 8.0 | 3.8 to 9.1 | 0.7 to 1.4 |
| 1 GiB | 0.6 to 1.1 | 113 to 139 | 53 to 147 | 0.8 to 1.4 |
| 4 GiB | 0.7 to 1.0 | 277 to 387 | 225 to 448 | 0.7 to 1.3 |

A daemon with a warm cache cannot pay that at each peering. It now pays only for the time before its start, when it is
usually still small, or before a gap. An attached library indexes nothing, so the agent names the epochs that it has
indexed, with a hash of its source code; a version number would miss a patched build. Beside an agent with other code,
every fetch forks.

The agent's earlier epochs do not count, because it computes no placement: a bug in placement would end a restarted daemon
again and again. In a later epoch such a bug still ends the process once, as a lookup in the newest map would.

The event loop does not wait for the child. The limit of 10 s is CPU time for each epoch, so neither a long page nor a
starved host becomes `index_failed`. A failed `fork()` skipped the
trial until [past-map-ran-without-a-trial.md](past-map-ran-without-a-trial.md).
