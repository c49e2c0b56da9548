# A member with a new disk ignored its updated config.toml

Found by a model testing recovery.

**Symptom.** Every peer was replaced while a member was down. With an empty `data/`, it stayed `disk_suspect`, although
`update-members` had listed the new members in its `config.toml`.

**Cause.** `members.bin` always took precedence, and an empty log [asks no other peer](lagging-member-and-new-peers.md).

**Fix.** `config.toml` takes precedence if it shows a later replacement: it has an id above all recorded ones, and lacks a
recorded member.

Asking every configured member with a higher id was rejected. That member may have been added and removed since, and after
a restore it would offer the old history. `members.bin` therefore also has the highest removed id, and the
configured members above it are asked. They count as learners, because a larger seed majority would hide a loss of data.
A file that release 0.4 or a restore wrote lacks that id until the member has had quorum, and adds no member.

**Test.** `test_empty_member_recovers_from_the_replacements_in_its_updated_config` in `tests/integration/test_member_files.py`.
`test_empty_member_recovers_from_the_additions_in_its_updated_config` and `SeedMembersTest` cover additions.
The former is an expected failure without that id, where an added member cannot be told from one that was added and removed.
