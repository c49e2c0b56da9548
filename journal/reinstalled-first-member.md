# The reinstalled first member of a grown cluster started a second history

Found by a model that tested consensus.

A cluster grew from one member to five. Member 1 was installed again from the cluster directory, where its `config.toml` still
listed only itself. It started a new cluster with the same id and acknowledged a command, which was lost.

`clustermapd join` wrote the longer list only for the new member. It now writes it for every member, so an empty one waits for
its peers. A cluster that grew under an earlier release needs `clustermapd update-members` once. A member that was prepared
but never added stays in the list until then too; that delays only a cluster that has never started.

`test_reinstalled_first_member_of_a_grown_cluster_starts_no_second_history` fails on 0.4.0.
