# Packaging and the member list outside the log

Status: current. Commit: d658489.

## Stale member lists

The membership is in the log, but `nodes.toml`, `client.toml` and every `config.toml` hold copies. After a member
replacement, `join` and `init-relay` copied the removed member into new nodes, and `backup restore` made it a voter
again. A restored cluster needs all its members to start, so that restore could not have formed quorum.

| Option | Result |
| --- | --- |
| A subcommand that deletes one id from the files | Not built. The operator types the change twice, and the copies can still differ from the log |
| `join` rewrites the other members' files | Not built. They would list a member before the log does |
| `update-members` copies the list from a current status | Chosen. It covers additions and removals, and a repetition changes nothing. It edits lines, because toml++ drops comments |
| The restore takes the members in the backup | Not built. Wrong for a backup from before the replacement |
| The restore takes the voters in `members.bin`, else `config.toml` | Chosen. A starting replica prefers the same file, and it is right even if `update-members` was forgotten |

`nodes.toml` also keeps the highest id. Otherwise removing the newest member would free its id.

## Commands run as root

`sudo clustermapd backup restore` would leave a store that the service cannot open. A `chown` afterwards misses a
restore that is interrupted, and dropping all privileges makes a backup with mode 0600 unreadable. The restore therefore
takes the directory owner's user id and keeps root's capabilities. `run` and `relay` keep none.

## Units

A node directory is self-contained, so the package keeps it whole in `/var/lib/clustermap` and has no file in `/etc`.
One `tar` pipe then installs a node, updates its configuration or renews its certificate. The cost is that the service can
write its own configuration.

The units ran under systemd 252 in eight `systemd-nspawn` containers, where `systemd-analyze security` gives an exposure
of 1.4 out of 10.

- `MemoryDenyWriteExecute` works, although workers load the module from a memfd: no mapping is both writable and
  executable.
- `@resources` stays allowed, because a worker lowers its own limits.
- Wrong guess: `dh_installsystemd --no-start --restart-after-upgrade` would stop the units on removal. It generated no
  `prerm`, so the package has its own.
