# A damaged members.bin stopped a member

Found by a model that tested disk faults.

A zeroed `members.bin` ended the replica at every start, although its store was intact. A file that was cut after its first
element parsed as a cluster of one, so a member with a new disk asked nobody and showed a false `data_lost`.

The file had no checksum. It now starts with one, in a field that release 0.4 skips, and a damaged file is treated like an
unreadable one: the member uses `config.toml`, starts no new cluster, and writes the file again once it has a quorum.

`test_member_with_a_damaged_members_file_recovers` fails on 0.4.0.
