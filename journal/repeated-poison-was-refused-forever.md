# The retry of a poison command could be refused forever

**Found by** a model that read the history of the tests. Four commits had made poison bodies distinct, and had let the consensus
simulation cancel a request where it used to retry it.

**How it showed.** After one costly fault, the leader answered each command with the same principal and body with
`fault_rate_limited` until the map changed, and then for up to an hour. A sender whose first attempt was `unknown` could not get an
outcome by retrying, because a refusal says nothing about an earlier attempt. With the original tests, a sequential client got 429
for its second command.

**Cause.** `FaultedCommands` refused repetitions, so that they would not use up the fault tokens of the principal's valid commands.

**Fix.** A repetition waits in a flow of its own, with its own tokens, and is then executed and recorded like any command. Its
`Retry-After` is therefore true: up to 84 s for the costliest fault. A principal's first fault is charged to both flows, so a flood of the longest loop
still gets one copy into the log. It is not charged to a repetition flow that is in debt, or a stream of other bodies would prevent
every retry.

Recording a rejection without executing the command was not built. It needs a new kind of log entry, and would reject a command
that may succeed by now.

**Cost.** A principal's poison can delay the log twice as much as with distinct bodies alone: 12 tokens a second. A sequential
sender waits up to 3 s for each repetition.

**Tests.** `test_gateway_api.py` and the floods of `test_limits.py` repeat their bodies again, and the simulation retries; its 2,000
seeds pass. `test_a_repeated_poison_body_is_rejected_and_the_valid_commands_of_its_token_apply` covers both promises.
