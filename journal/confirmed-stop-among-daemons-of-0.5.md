# A confirmed stop among daemons of 0.5 let a fenced instance write (A5)

**Found by** the project's journal, and reproduced by a model testing tenants.

**Symptom.** After an unforced `daemon confirm-stopped` of a running acting set without the map, a barrier succeeded and that set still served. Its peers had the map.

**Cause.** The barrier took a peer that holds the declaration for one that passes it on. A program that was written for 0.5 cannot read it.

**Fix.** The command needs `force` unless every up daemon is known to be written for 0.6 or later. The library's features do not show that, because an old
program may load a new library. Only `enable_namespaces()` does, which came with the declaration.

**Cost.** A later program that does not call it also needs `force`, if the confirmed daemon serves by peering.

**Test.** `NeedsForceWhileAPeerMayNotReadTheDeclaration`.
