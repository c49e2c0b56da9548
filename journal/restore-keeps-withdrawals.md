# A restore keeps every withdrawal that a member knows

Status: superseded by [restore-selects-one-state.md](restore-selects-one-state.md). Commit: 09554bd.

**Problem.** A restore made revoked tokens valid again, and likewise client keys, assignments and fences, although a member's
directory showed better.

**Options.**

| Option | Why not, or why |
| --- | --- |
| Take the newest surviving store whole | That is `--from-survivor`. It would ignore the backup that the operator chose |
| A tombstone for each revoked token | Unbounded, and absent from the stores of earlier releases |
| Treat absence from any newer store as a revocation | The first design. After a restore from the wrong, older backup, that history is the newest and lacks valid clients, so the second restore would delete them |
| Treat absence as a revocation only if that history had the record (chosen) | Each restore records its source's last index, which gives the point at which two histories diverge |

A restore by release 0.2 recorded no source, so a store on the other side of one supplies only its blocklist entries.

Tokens change rarely, so each member also copies them to `tokens.bin`, which outlives its data directory. Clients and fences
change too often for that, and come only from stores and caches.

A replaced daemon loses its key instead of getting the new one: the restored map says that it has its data, so the new, empty
disk must not boot until the operator repeats `daemon replace`.
