# A notice's origin time overflowed before the agent's first answer

**Found by** a model reading the [age limit of notices](delayed-notices-counted-as-current.md), which caused it. It was not reproduced.

**Cause.** Until the agent answers the first ping, the clock offset is `Duration::min()`. `Attachment::send_notice` subtracted it,
which is a signed overflow and would date the notice to the agent's boot.

**Fix.** Such a notice has no origin time, so the agent dates it.

**Test.** None: the window is one local round trip.
