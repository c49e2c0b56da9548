# The Go client altered strings, and repeated Python's old bugs (S35, S47)

**Found by.** Two models testing the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| S35: `GetPlacement` gave another object's PG for a name that is not UTF-8 | The query passed through `json.Marshal`, which replaces invalid bytes | The query is built from the struct's fields | `TestQueryKeepsBytesThatAreNotUTF8` |
| A command with such a string was applied with U+FFFD | The same, in the body | It fails before it is sent | `TestInvalidRequestIsNotSent` |
| `GetClient("")` succeeded, as did Python's `get_client("")` | The member ignores a trailing slash | Both clients refuse an empty segment | The same, and `test_empty_name_is_not_sent` |
| `WatchEpochs` with a `Cursor` repeated epochs forever | It advanced only `Since`, and the member prefers the cursor | It refuses a `Cursor` | `TestInvalidRequestIsNotSent` |
| S47: no plan with a command could be decoded | `Command` is an interface | `Commands` decodes to `RawCommand`s, which keep fields of later releases | `TestPlannedCommandsAreSubmittedUnchanged` |
| S47: a list never finished over a slow link | Its timeouts ignored that the response was arriving, and five copies shared the link | They restart with each part of a response | `TestArrivingResponseOutlastsTheIdleTimeout` |
| S47: a stale member was preferred to a busy one | A fallback ended the retries | Busy members are retried for 3 s | `TestReadPrefersABusyMemberToAStaleOne` |
| A restart of all members ended the retries after 1 ms | Only an attempt that may have been sent counted as retryable | So does a failed dial | `TestRefusedConnectionsAreRetriedUntilTheDeadline` |
| The first update of `ListAndWatch` mixed the pool names of two epochs | A rename is no change of a client | The pools' changes between the pages are applied to the items | `TestClusterListNamesPoolsAsOneEpochDoes` |

Listing again after a rename was the simpler option for the last row, but a list would then never end while pools are renamed.

**Cost.** With no member listening, a call now fails at its deadline instead of at once. A list whose pages have different epochs makes one more request.
