# The rollback of a member's whole directory started a second history

Found by a model that tested consensus. Fixed while the kernel keeps running; open after a reboot.

## How it showed

Members 1 to 3 acknowledged 50 commands while 4 and 5 were down. The volume with member 3's whole directory was then
rolled back to a snapshot. Members 3, 4 and 5 formed a quorum without the commands, and reused their epochs.

## Cause

A snapshot of a block device keeps inode numbers and birth times, and takes `progress.bin` back with the store. Only
members 1 and 2 knew a higher mark.

## Fix

A member copies each mark to a file in `/dev/shm`, named after its store's identity, and compares the store with it at the
start. That exposes the rollback of any or all of its volumes unless the machine also reboots. The copy is written after
the store's sync, so it is never ahead of an honest disk. A failure to write it is logged and stops nothing.

## Why the remaining case has no fix

Take two runs. In both, 4 and 5 stop, and then member 3's machine loses power with its disks in state S.

- A: members 1 and 2 stop for good. Members 3, 4 and 5 start.
- B: member 3 starts, and acknowledges a command with 1 and 2, as a majority must. All three stop, and member 3's machine
  boots from a snapshot of S. Members 3, 4 and 5 start.

The three have the same disks, memory and messages in both runs. In A they are a connected majority with intact disks, and
must apply a command within 30 s. So they do in B, without the acknowledged one. Every way out gives up a promise or needs
state outside the members:

| Option | Why not |
| --- | --- |
| A restart needs four of five members | Breaks the 30 s of a bare majority, in every outage of two members |
| A commit needs four disks | No write with two members down |
| Trust only a clean shutdown | A snapshot of a stopped member has that marker, and a power loss lacks it |
| Wait 25 s instead of 2 s for the others | Members 1 and 2 may be down for longer, and every such restart would pay |
| Ask subscribers for their epochs | None need be connected, and one with a wrong epoch could then stop the cluster |
| A counter in a TPM, or a virtual machine's generation id | A virtual TPM is in the snapshot, and Linux does not expose the id |

## Cost

One write to memory for each sync, and one page for each store until the next reboot.

## Tests

`test_rollback_of_the_whole_directory_is_detected` in `tests/integration/test_power_loss.py` fails on 0.4.0. Its case with
a reboot is marked as expected to fail.

A model auditing the release repeated the first case on five members, and deleted the files in `/dev/shm` as a reboot does. Members
3, 4 and 5 took a write after 2.7 s. Once 1 and 2 had returned, health showed `history_conflict` and no member had quorum.
