# An import stores which commands it has applied

Status: current. It replaces the local logs of [restartable-import.md](restartable-import.md) and their later patches.

## The problem

Release 0.5 inferred an import's progress from files under `$XDG_STATE_HOME`, from request ids that it probed for each of 1,000
batch sizes, from the audit trail and from a checkpoint with one digest of the prefix. That took 590 lines and a few thousand
reads, and more than ten journal entries describe its bugs. The unit was the batch, so an edited or shifted batch counted as new and
overwrote later changes. The dry run used none of this, and predicted rejections of files that the import accepted.

## Options

| Identity | Why not |
| --- | --- |
| The digest of the file | Every correction is a new import |
| The path or the name | A renamed copy is a new import, and all inputs from `-` are one |
| The digest of the applied prefix | It recognizes a correction after the prefix, but cannot tell an edit within it from an unrelated file |
| **A digest of each applied command** | Chosen. 8 bytes for each command, in a ring of 2,000 records of 250, so at most 4 MiB |

With 48 bits, 100,000 commands meet a false match among 100,000 applied ones with a probability of 4 in 100,000. It makes the
import ask, or skips a line only after the operator has named that import.

A file that shares a command with an incomplete import, and does not simply continue it, is either an edit or unrelated. No stored
fact tells which, so the import asks. Release 0.5 went on if a dry run of the common batches changed nothing, which was a race.

## Details that mattered

- Closing is a command of its own. If the last batch closed the import, the rerun after its lost response would repeat everything.
- A new import takes the next free number as its id. With a random id, a delayed first batch would not conflict with the rerun.
- Imports are found by content, so a token could claim commands that it never sent, and an operator's file would skip them. The
  module therefore lets an operator continue the import of a lower role only by its id.
- A resumed import no longer recreates a removed daemon that has no key. That repeated an applied line.

## What the dry run cannot do

The service previews one request. Merging the batches covers files of up to 1,000 commands exactly, apart from guards that judge a
batch by its net effect. A later part that fails on a record of an earlier part is reported as unverified, not as rejected.
