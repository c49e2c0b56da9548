# A copied store counts as lost data

It replaces the notices of [the earlier fix](old-copies-of-moved-members.md).

## Problem

Release 0.5 let exact copies of all members form a quorum, and had them connect to their old addresses to stop their
sources. Sources that no successor reached formed a second quorum. Copying changes nothing on a source, so only the copy can
refuse, or a command must run on the source.

## Decision

Both. A copy counts as lost data, and `member export` retires the source before it gives the copy a permit. The notifier,
`former_addresses.txt`, the acceptance of a peer with the member's own id and the delay of 1 s in every full restart are gone.

| Question | Options | Choice |
| --- | --- | --- |
| How is a copy recognized? | `progress.bin` names the store's inode. But a copy of `data/` alone has no such file, and neither has an original whose file is damaged | `LOCATION` in the store names it too, and either file suffices |
| Is the loss stored? | The Paxos state has `lost_data`. But `member adopt` could then not tell a copy from a store that peers have shown to be behind | The verdict is repeated at each start, and the member records no sync position meanwhile |
| How does an export start only once? | A handshake that binds it to the destination's inode needs a third step, and an archive can always be extracted twice | The first start consumes the permit, and it expires after 24 hours. `progress.bin` is not exported, so a second extraction on the same machine is behind it |
| What if the export is interrupted? | A resumable state on the source | The order is copy, retire, permit. Before the second step the source still runs, and after it `member adopt` revives either side |

A salvaged store is a copy made by the member itself. It must not count as lost data, because a power loss may damage the
end of every member's write-ahead log, so the salvage rewrites `LOCATION`.

Members that are copied one at a time need no export: each later source holds the sync positions of the earlier successors,
so any majority of sources exposes all but one of them.
