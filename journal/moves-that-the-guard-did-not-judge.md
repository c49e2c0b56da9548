# Moves that the capacity guard did not judge (S17, A12)

**Found by.** S17 by a model testing operations. The manual admitted A12.

**Symptom.** `pool update --size` on 32,768 overrides took a daemon from 41% to 97%. A boot marked a daemon in whatever its weight. With over 2,097,152
PGs everything passed. A daemon could fill with new copies before its old ones left.

**Cause.** The guard saw only a command's own writes, and only the final usage. Too many PGs gave an empty model, in which everything fits.

**Fix.**

- A judgement applies the cleanup records, with the function that the module uses, `map::is_override_obsolete`. So does that of a conversion's step.
- If some daemon could not hold a copy of every PG, a boot leaves its daemon out, and the controller sends `daemon.auto_in` once that fits. Daemons that
  boot together are judged together, because the first daemon of a new site would get all of that site's copies.
- The copies that a daemon holds and those that it will get must together stay within `full_percent`, unless the change relieves it. Applying
  `move_limit_percent` to that sum would refuse every exchange of copies near the limit.
- With too many PGs the verdict is unknown, so an unforced change is refused with that cause, and the controller's are held. The analysis examines no PG
  there, so nothing gives their sizes. Raising that limit was not tried.

**Cost.** In a cluster with data, a returning or new daemon is marked in one epoch after its boot: about a second later, or after its first report. A change
that moves most data of a cluster that is over half full needs steps or `force`.

**Test.** `JudgesTheOverridesThatACleanupWillDelete`, `CopyThatArrivesBeforeAnotherLeaves...`, `PlacesNoPoolWithoutData...`, `BootLeavesTheMarkInToTheGuard...`,
`test_mark_in_at_a_boot_is_held_until_it_fits`.
