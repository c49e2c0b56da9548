# The token limit counted previous secrets, and blocked `token recover`

Found by two models, one testing the REST API and one testing the operator's tools.

**Symptom.** After 249 rotations with an overlap, `token.create` got `limit_exceeded` with 251 tokens. With 500 tokens, even
expired ones, or a map at its budget, `token recover` failed, and its advice needed the admin token that was lost.

**Cause.** The limit counted records, and a rotation with an overlap leaves two. `token recover` is an ordinary `token.create`.

**Fix.** The limit counts names, and a rotation is never limited. A request of the local administrator is exempt from it, and is
a priority command with a reserve of the budget beyond those of fences and liveness. The module declares that priority, so
members of 0.4 compute the same result until the finalization.

**Cost.** Up to 1,000 token records. It takes effect with the finalization.

**Tests.** `TheTokenLimitCountsNamesAndExemptsTheLocalAdministrator` in `tests/unit/module/token_scope_test.cc`, and
`test_token_recover_works_with_full_budget` in `tests/integration/test_withdrawn_tokens.py`.
