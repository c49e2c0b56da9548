# A restore selects one state

## The problem

Release 0.5 restored an older state and merged the later restrictions of every other file into it. No file said which history
it was of, so the code inferred that from version ranges, a pool id, a bootstrap id and file times. Models testing restores
found a counterexample for each inference, and each fix added a stored record or a side file. The result had 4,708 lines, no
seeded test, and seven known losses. A backup alone revived a revoked admin token.

## The options

| Option | Result |
| --- | --- |
| Keep the merge, and give it the generation | Removes the lineage, but not the question what two branches of one client's record mean. Every known loss but one was of that kind |
| Select one state, and ask the subscribers whether it is the last | Chosen. Within a generation the states are ordered, and a barrier already proves that the up daemons hold a fence |
| Keep token secrets if the restore is complete | Tokens are not published, so no subscriber can confirm their state. Only `tokens.bin` could, at the price of a second majority write for each revocation |

## Decisions

- **`--source` names a generation, not a file.** The operator cannot select an older state by mistake, and a cache gets its base
  without a second option. `--ignore-newer-inputs` is the deliberate way back.
- **Archived stores are inputs.** A repeated restore would otherwise be older than the store that the first one set aside. An archive of
  an earlier generation needs no decision, or every restore after the first would ask.
- **Pending entries come from the greatest log that has the newest chosen state.** That is the rule of an election, and replaces
  the search for evidence that an entry was replaced. A log of another generation is never compared.
- **A token without a secret has a hash that starts with a fixed text.** The first idea was to hash the name and the generation's id.
  That is wrong: the preimage is public, and would be a valid token.
- **`revocations.bin` keeps a denied key until the member sees it lifted.** If the file simply followed the map, the first start after a restore that
  missed it would erase the only copy.
- **Before the finalization, `tokens.bin` stays.** Release 0.5 counts a member of another release as having written it after 0.6 s,
  whatever that member answers. Ignoring the request would therefore acknowledge unrecorded revocations, and an unreadable marker file would make 0.5 advise deleting it.
  The only field that stops the count is an empty offered module, so a member sends that while its write is 200 ms overdue.

## The counters

The old code measured the time since an input by its files' change time, which a copy resets. With a generation that was ahead of the
clock, a stale input then gave the epoch after its own. The time of the last command now counts, and a counter that leads the clock gets a
margin of one minute.

A test on real programs then found that `--min-epoch N` with a subscriber at exactly N left that subscriber stale. The first epoch was N + 1, and a relay takes its
parent's hash, which is the source's, for that of epoch N. The first epoch now leaves a gap of one number. The simulation had missed it, because it has no relay.

## The simulation

10,000 chains take 12 s on one core, and have 40,458 offline restores, of which 15,735 finish as complete. It finds 12 planted bugs. It does not find the
removal of the margin above, which a unit test covers. Its first check of repeated epochs never fired, because a generation uses only a few numbers; it now counts
every epoch below an earlier generation's last.

Writing its check showed an assumption of the safety argument. A barrier is confirmed by the daemons that are up at that time, and a restore asks those that are up in its
source. If the two sets are disjoint, a complete restore can lack the fence. No chain drew that case.
