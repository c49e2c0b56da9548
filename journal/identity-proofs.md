# Identity proofs and instance keys

## The problem

`authorize_client` took a name and a public key on trust, and the library had no way to check that a peer holds the key.
A model that integrated the library as a user would sent the example store a request that only named another VM's public
key, and it was served. Instance ids were self-declared too: all processes of a client share its key, so a fenced one
could take its successor's id.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How to authenticate | Tickets from the cluster, as in Kerberos; a certificate for each key; a signature over the channel binding | The signature. Tickets would make the data path depend on quorum, which serving by peering avoids. Certificates would tie the library to the application's TLS stack, and would still need the map for revocation |
| Whom a proof names as its verifier | The daemon's process, or the daemon | The daemon. A sender with a stale map does not know the process of a restarted peer, and must still count its heartbeat answers. The binding already ties the proof to one process |
| When the map is checked | At the handshake, or for each request | For each request. A handshake-only check would need a callback that closes connections before the daemon confirms an epoch to a barrier |
| How an instance proves itself | The client's key and a second signature, or only its own key | Only its own key. The subscriber protocols then do not change: relays, agents and daemons all ask `map::is_client_key`. The cost is that a fenced instance sees `revoked` instead of `blocklisted` |
| What an assignment without keys does | Unbind, or keep | Keep. Otherwise a live migration that names only the target's key would silently unbind the source |
| Instance keys after an incomplete restore | Move them to the review file, or suspend them with the client's keys | Suspend them. It is one condition, and the restore's check and its file do not change |
| The store's channel | Nonces on plain TCP, or TLS | TLS. Nonces would have left the tests' proxies as they were, but whoever takes a daemon's address could forward the handshake and keep the connection, and readers copy examples |

## What was wrong at first

- **Refusing every unlisted key at the handshake** would have broken rule 11 of serving. A replaced daemon that is cut off
  from the map learns of its declared stop from heartbeat answers, and by then its peers' maps no longer list its key.
  The declaration must also reach it. Hence `verify_proof_signature`, and the store's two exceptions: it answers any
  heartbeat, which changes no state, and sends a declaration to an unlisted key. A new client's key can also be ahead of
  the daemon's map, and only the request says which epoch to wait for.
- **The fault tests hold and alter messages in a proxy,** which is exactly what the channel binding prevents. A switch to
  turn TLS off would have left the default untested. The proxy now ends both TLS connections and signs the proofs again
  with the test's own keys.
- **A handshake that timed out was dropped,** and the next heartbeat began another. On a busy machine the 56 handshakes of
  eight starting daemons then kept each other above the 500 ms timeout for good: 3 of about 25 starts never served a write.
  The store already continued an overdue call on its connection, and the handshake now counts as such a call.
- The store remembered request numbers by instance id alone. Once processes choose their ids, another client with write
  access and the same id could have made a write look like a retry. The client's name is now part of that key.

## Figures

Three rounds of `identity-benchmark` at a load average of 36 on 32 cores:

| Operation | CPU time | Plain Ed25519 in the same rounds |
| --- | --- | --- |
| `prove_identity`, once for each connection | 56 to 108 µs | 28 to 52 µs to sign |
| `verify_identity`, likewise | 83 to 123 µs | 79 to 137 µs to verify |
| `check_identity`, for each request | 0.48 to 0.56 µs | |

Proving costs twice a signature, because each call derives the public key from the seed again. Keeping the expanded key
would save about 30 µs for each connection, beside a TLS handshake, so it was not built.
