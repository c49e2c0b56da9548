# A revoked mapping received records after a compaction

Status: current. Found by a model testing the client library.

## Symptom

A process kept its mapping after it had closed its client. The agent compacted another section, and the client was
revoked. A record of a later epoch was readable in that mapping.

## Cause

The agent forgot its readers at every new generation. A generation that the store starts by itself keeps the files of
the sections that it has not compacted. The simulated host treated every earlier generation as frozen, so its random
runs passed.

## Fix

Readers are forgotten only after a revocation, which moves every section to new files. Cost: the fence of a departed
reader starts a generation in more cases.

## Test

`RevokesTheMappingOfADepartedReaderAfterACompaction` in `tests/unit/agent/dispatcher_test.cc`. The simulated host now
shares files between revocations.
