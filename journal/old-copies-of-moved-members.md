# The sources of moved members started again

Found by a model that tested the operator's tools.

## How it showed

Members were moved by copy as the runbook said, and three source machines rebooted. After a move of all five, the old
copies formed a quorum and acknowledged writes that the moved cluster never saw. After moves of one member at a time,
they left the moved cluster in `data_lost`, even after they had stopped.

## Cause

Nothing retired the source: its unit stayed enabled, its store was intact, and peers accepted its key. An old copy that
reached the cluster recovered in a higher incarnation, which its successor took as proof of its own rollback.

## Fix

1. The runbook disables the source's unit and deletes its key. Only this is certain: old copies that reach no successor
   have the state of a cluster that was merely stopped, and a restarted majority must take writes.
2. `move-member` denies the old key, so no message of an old copy reaches a running member.
3. It also records the old address. Members connect to it five times a second, and send a denied member there their
   progress marks. The copy finds its disk outdated, stores that, and neither votes nor serves. It cannot recover, because
   its peers refuse it or are outdated too.

A model that reviewed this fix found four cases in which a successor could reach an old copy and did not stop it:

| Case | Cause | Fix |
| --- | --- | --- |
| All old copies start at once | A full restart voted before the notice arrived | It waits 1 s |
| They start before their successors, or with them | After its own recovery, a copy took the successor's mark for an abandoned one | A notice from its own successor counts without a comparison |
| A cluster of one member | The copy refused a peer with its own id | It accepts one with another key, and reads only its notice |
| The source's machine boots (from reading) | The one open attempt could wait a second for its next SYN | Attempts overlap |

The second fix was first a mark far ahead of the true one. A model that tested it found two faults:

- Successors started a second apart. Each old copy recovered from the others, above that mark, and they went on acknowledging writes.
- A member without the new `denied_keys.txt` admitted the old copies and passed their marks to the successors, which left the
  moved cluster in `data_lost`.

The copy now stores only that it has lost data, and its process never finishes a recovery.

A model that followed a lead found that a majority without the new `denied_keys.txt` admitted an old copy that no notice
reached. It recovered, and displaced its successor. A member now sends its deny list on each connection. While it stays
connected, its peers refuse those keys under its id, and under no other.

## What cannot be fixed

What old copies acknowledge before any successor reaches them is still lost. Take two runs. In one, a majority is stopped
and started again, and must then take writes. In the other, it is stopped, its directories are copied, the copies run
elsewhere, and it is started again without a message from them. Copying changes nothing on the sources, so their disks and
messages are equal in both runs, and they take writes in both.

Only the copies could therefore refuse, until they get proof that their sources are retired. But release 0.4's runbook runs
nothing on a source after its stop, and its copies must form a quorum. A stop cannot retire a member either, because it is
the same stop in both runs. Requiring the proof would break that runbook, and strand the copy of a machine that has died.

## Rejected

A member could instead stop voting when a peer refuses its key. One wrong line in one member's `denied_keys.txt` would then
stop another member. Marks affect only a disk that really has a successor, and release 0.4 understands them.

## Cost

A restart of all members takes 1 s longer. The connection attempts, until the operator deletes the address. `move-member`
needs the member's `identity.pem` in the cluster directory.

## Tests

`tests/integration/test_moved_members.py` has the cases, and `Restart.OnlyARestartWithoutAVotingMajorityWaitsForSuccessors`
the delay. `test_all_members_move_at_once` runs the runbook. `test_unretired_members.py` is the expected failure.
