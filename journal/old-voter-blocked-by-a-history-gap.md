# A voter that could not defer history blocked a majority

Status: fixed. Found by a model that recorded client histories during an upgrade.

## Symptom

Members 3, 4 and 5 had intact disks and no quorum for 330 s, until another member returned. Member 3 ran release 0.4 and needed a
snapshot. The other two had [deferred their history](history-download-delayed-quorum.md).

## Cause

A circular wait. A sender with a gap refused a receiver that cannot defer. The last commands and epochs of the gap were on none of the
three, because member 3 had accepted those entries but not applied them. A gap is abandoned only with quorum.

A member that stopped before it received its promotion did not defer either, because its own log still had it as a learner. A majority
that needed it waited for its whole history.

## Fix

A sender without quorum that has refused an intact voter of 0.4 for 5 s presents its gaps in commands, epochs and reproducers as trimmed rows. It
never does so for results, which hold the request ids: it keeps refusing until it has those that the receiver lacks, which some member of
every majority has. This needs nothing of the receiver, so it also ends the wait of one that ignores `transfer_refusal`.

A learner with a state sets `may_defer_if_promoted`, and a sender whose log has the promotion lets it defer.

The alternative was to include the commands and epochs of all required results in each deferred snapshot. That would delay every such
vote by the download of 96 MiB or more.

The first version trimmed for every refused voter. A model that reviewed it showed that a voter with a suspect disk, which never
defers, then dropped retained epochs and command bodies during a 10 s outage of the only complete member. The sender copied that loss, and
no quorum resulted. The sender now reads the release and the suspicion from the receiver's `MemberStatus`.

## Cost

That receiver drops its command bodies, epochs and reproducers before the end of the gap, as after trimming. Its peers then abandon their
gaps unless a reachable member has the rows. They would have done so after 5 minutes of quorum. `TransferRequest` has a new field.

The case that showed the bug now applies a write after 9 s.

## Tests

`tests/simulation/scenarios/blocked_voter_test.cc`, and `DeferredHistoryTest.SenderTrimsItsGapsOnlyIfTheReceiverGetsEveryResult`.
