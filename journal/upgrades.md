# Upgrading the map code

Status: current. Commit: 77274b4.

In a rolling upgrade, new code must accept no command that old code cannot apply. The options were compared by argument;
only the last was built.

| Option | Problem |
| --- | --- |
| Feature flags or a version in each command | Every change of behavior, a stricter check or a bug fix too, needs a gate that someone must remember |
| Each binary links the handlers of earlier releases | They are recompiled, so they are not the same code, and a rollback has no copy of the newer ones |
| The active module is a replicated record, and every binary runs it | A binary must run code that it was not built with. Chosen |

## Running a foreign module

| Option | Result |
| --- | --- |
| Run wasm2c and a C compiler on the member | A compiler in production, and over 20 s per module |
| Replicate the shared object | Whoever can write the log can run native code, and all members need one architecture |
| Always interpret | 1.7 ms per command against about 10 us: a third of a core at 200 commands/s, and no room for a burst |
| Keep the shared object of each binary that the member has run, and interpret only without it | Chosen. An ordinary upgrade or rollback never interprets |

`dlopen` needs files and executable mappings, which the seccomp filter forbids. Restarting the worker whenever the active
module changes would cost a reload of the records. Instead the zygote loads its own and all kept modules, at most four, before
it confines itself. That set is complete: a finalization activates the embedded module, and no other file appears while the
member runs. Each is loaded from a memory file, so the checked bytes are the loaded bytes and a `noexec` data directory works.

The kept file is not synced. A zygote that waits for a slow disk uses no CPU time, so it would be replaced as stalled, again
and again. A torn file fails its checksum and is written again at the next start.

## Finalization

It is a command kind of its own, which the host runs: the new module checks the map, and the host writes the module's two
records. Were it a command of the old module, a module that traps on everything could never be replaced. The check takes 0.35 s
on the reference map and 3 s on ten times that, too near the 5 s result timeout, so a finalization has a longer one. The check
cannot write, so a module that needs a new index will also need a migration step in the host.

A wrong expectation in the first test: directly after a finalization, a gateway whose records lag still admits a command that
only the old module accepts. The log applies it with the new module and rejects it. That is correct, because admission
is only a filter.

## Testing against the released binaries

Building release 0.1.0 with its tests took 34 minutes of summed compile time on a busy machine, so CI, with two cores, uses
fixtures: they contain the released module, which is the part that decides results. The real binaries run on demand.

The first mixed runs seemed to lose failure reports. The workload was at fault: it created daemons that never booted, and the
released module stops marking daemons down when less than 30% of all are up. A check that no subscriber sees a gap was also
too strict, for a subscriber that omits a section.

They found one defect. A released relay answers a request for a past epoch with all sections, so `fetch_past_map` in a client
that omits one failed with `hash_mismatch` whenever it started from a map of its own. The library now starts at epoch 0 in that
case. The released library has the same defect on any relay. Filtering its answers would break the requests that do start at 0.
