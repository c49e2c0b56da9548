# Result agreement

Status: partly superseded by [Commit in one round trip](one-round-trip.md). Commit: c4e7701.

## Problem

In a replicated state machine every replica executes every chosen command, also at restart. A command that crashes the
apply code therefore crashes all replicas, again and again, and one that gives different results splits them silently.
The sandbox turns a crash into a value, but the sandbox's host code and the machine can be wrong too.

## Decision

Results are log entries. Each replica reports what it computed, the leader proposes a result that two replicas share,
and every replica installs that result without running any map code. Quorum, restart and catch-up depend only on
`Sequencer`, which moves bytes.

| Option | Why not |
| --- | --- |
| Every replica keeps its own result | Restart and catch-up execute commands again; a divergence is found only later, by hash |
| Only the leader executes | One wrong worker corrupts everyone; one slow worker stops all writes |
| A majority must match | Two members on the interpreter or with a stopped worker, plus one down, stop all writes. Kept only for `sandbox_failure`, where two machines can fail alike for a reason other than the command |

These were rejected by argument, not built. The cost of the second entry is measured in
[accept-time-apply.md](accept-time-apply.md).

## Details that took thought

- **Request ids are checked only by the leader.** The first plan was a lookup on every replica in log order. That needs
  a replicated trim position and the same lookup in speculative execution. But an entry is chosen only after exactly the
  log that its leader had, so the leader's lookup is final. Followers do no lookup, and retention may differ by member.
- **`refused` must survive duplicated messages.** A copy of a refused `Forward` could be admitted later. The leader
  handles each attempt number once, and a process that did not lead the named ballot stays silent: it cannot know what
  an earlier process did with the same attempt. A refusal after any unanswered attempt becomes `unknown`.
- **A membership change takes two entries.** With the configuration in the command's own entry, a command rejected at
  apply (a revoked token, a timeout) would still have changed the voters. The leader now changes the configuration only
  after the result is installed, and the pending change is replicated state, so a new leader finishes it.
- **A single-epoch submit blocks the seal.** Overlapping ones would block it forever, so the next one waits while a
  seal is due.

## Mistakes

- After `divergent`, replicas only discarded their speculative writes. The simulation showed that a worker with corrupt
  memory then made every later command divergent. Reloading the worker fixed that, but cost over 300 ms on every replica
  on the reference map. Forking a new executor takes 4 ms and is what remains.
- The 5 s timer started when the previous result was decided. With slow commits, the replicas had not yet learned of one
  timeout when the next expired, so timeouts never ended. It now starts when all earlier results are installed.
- A read barrier could pass in the moment between a suspect member's catch-up and the start of its feeds, while the
  gateway still held older records. This was found by reading the code; barriers now fail until the feeds start.
