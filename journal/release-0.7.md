# Release 0.7 beside 0.6 and 0.5

Status: current.

## Problem

The fixes add records and rules, and must roll out member by member. Release 0.6 had no rollback after its finalization, and kept
code for members of 0.5.

## What was chosen

- **The module of 0.5 is retired like the earlier ones.** Its stores are converted after a full stop, by the mechanism of
  [one previous release](one-previous-release.md). That deleted the token file and its gate, the search for command traits, the estimates of a member's health and of
  usage, and the host interface `host_v3`. The progress files stay, because a store of 0.5 has them, and an operator who installs 0.7 on one member by mistake can return.
- **A system record, `s/has_record_format_6`, marks the finalization.** Native code would otherwise parse the module to learn its format. The module writes
  it in the migration's last step and deletes it in a rollback, so every member computes the same. The store's format version follows it, so 0.6 refuses a finalized
  store and opens it again after a rollback.
- **Members refuse one of 0.6 only while they have a quorum.** The first draft tested only the record. By reasoning, an empty member that copies a log with a
  finalization and its rollback from members of 0.6 would then refuse all its sources halfway. `test_rollback_after_the_finalization_under_load_loses_nothing` ends with that case.

## What it broke

Three tests submitted `daemon.mark_lost` without a dry run, and had relied on the search for its trait. They now declare it, as the gateway does.
The tests of the token file, of drains under a leader of 0.5 and of member sites before the first generation were deleted with their code.
