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

## A run completes only its own file

The first version stored one file digest, which each batch replaced. File A was interrupted; file B, with the same name and the
same applied lines, counted as its correction and closed the checkpoint; the rerun of A was a new import and overwrote later
changes. A model reviewing the replaced tests found it: 0.5 passed that test. The broken rule is that an import is identified,
with its applied prefix, until it ends. The wrong guess was that a correction always replaces its original.

| Option | Why not |
| --- | --- |
| Ask whenever the file's digest differs | It refuses the usual case, the correction of the failed line |
| B copies the checkpoint and leaves A's open | Every correction leaves an open import that later files conflict with. The copy takes a request for each 1,000 commands, and A would repeat what B has applied since |
| Resume any closed checkpoint by its prefix | A completed file could never be applied again, and its repetition would silently do nothing |
| **The checkpoint lists its incomplete files** | Chosen. It is written with the batch, and needs no further request or field |

## An edit of A after B

No stored fact distinguishes an edit of A from the next version of the completed B. The second version took both for a new import,
which overwrote later changes. The rule now has no exception: while a file of a checkpoint is incomplete, a file with one of its
applied commands is never a new import.

| Option | Why not |
| --- | --- |
| Always ask | Every correction would make the file's next version ask |
| Apply the whole file if the common commands change nothing in a dry run | The race of 0.5: a change after the dry run is overwritten |
| **Skip the common commands if dry runs give the same map with and without them, and ask otherwise** | Chosen. Both readings then agree, and nothing is applied twice |

The field's 255 characters hold 31 digests. One marker stands for the files that do not fit, and only `checkpoint close` removes it,
so those files follow the same rule. Another names B, whose exact repetition is a new import like that of any completed file.

The module of 0.5 stores one text for each name, and no digests of commands. The text now says whether another file has completed the
import. If so, every file with that name asks, also after the finalization, until `checkpoint close file:NAME`.

## What the dry run cannot do

The service previews one request. Merging the batches covers files of up to 1,000 commands exactly, apart from guards that judge a
batch by its net effect. A later part that fails on a record of an earlier part is reported as unverified, not as rejected.

## A renamed file before the finalization

The checkpoint of 0.5 was stored under the file's name, and that module cannot list checkpoints, so a renamed file was a new import.

| Option | Why not |
| --- | --- |
| Store it under the digest of the first command | An edit of that line is then a new import, and a batch writes only one checkpoint |
| One checkpoint for all files | Unrelated files would ask while any import is incomplete |
| A sample of the applied digests in the text | 255 characters hold about 16, so a file that keeps few applied lines escapes |
| **Consecutive keys, and the audit trail for edits** | Chosen. One dry run for each file name that was imported before the finalization. The text bounds the part of the audit trail to read |
