# The quarantine covers every decoding of a record

Status: current, except for [the restart of the controller](quarantined-record-is-not-absent.md). Lookups on an
application's own threads remain outside it.

## Problem

Release 0.5 attributed a failure to a record only within six named steps. A bug anywhere else, such as in a relay's
admission, ended that role on every member at every start. A test with an injected abort in admission showed more than
three relay processes and no warning. Each new reader of records would have needed a step of its own.

## Options

| Option | Why not, or its cost |
| --- | --- |
| More steps | Covers only what somebody remembered to wrap |
| Attribute and refuse in `RecordSet::find_record()` and `scan_records()` | The snapshot encoder and the replica use them too, so one client's record would block the feed. Records in past epochs are not in a `RecordSet` |
| `decode_record()` throws for a quarantined record | Fails closed everywhere, but an exception through an event loop leaves a connection or a periodic timer unarmed. Uncaught, it is the same crash loop |
| **`decode_record()` returns nullptr** | Chosen. Callers already handle a malformed record, and that admits nobody |

nullptr is wrong where an answer is derived from all records: a barrier would omit the daemon, and an index would move
its PGs. Indexing therefore throws, and the gateway and the controller refuse such requests while a record of the
topology or the pools is quarantined. The controller does not answer at all, because a gateway of 0.5 would read an
answer with only a new error field as "safe".

## Details

- The decoder knows the value and not the key, and passing the key would have changed about 100 calls. A failure stores
  the value's hash and size, and health finds the key by a scan, only while the file has such an entry.
- The hash is computed at each decoding. A pointer would be cheaper, but may dangle by the time of the signal.
  Decoding a daemon of 144 bytes took 47, 48 and 71 ns without the hook, and 61, 59 and 96 ns with it.
- The attribution ends with each event, and after authentication: a crash of a handler must not lock out a token.
- The scope is the role, so a relay's bug does not take a record from the gateway.
- The suspension of a whole kind ends with the process, by `alarm()`. If it ended in a running process, a placement table
  that was built without daemons would count as valid.
- The replica, the workers and the library have no hook, and pay one branch on a null pointer.

## Wrong guesses

- The first list of placement inputs named daemons, alive groups and pools. Tombstones became an input of the guards
  within the hour, so the rule now takes both sections whole.
- Blaming the last record also for a failure after a scan looked simpler. An agent would then stay stale after the
  repair, until an unrelated record changed. It now uses the library's trials after such a failure.
- Refusing queries only while the record is in the map was not enough: the controller keeps past placements. A process
  that has refused an input of placement now answers no query, and restarts after the repair. If its successor needs a
  past epoch with the record, it stops answering too, until it is restarted.
