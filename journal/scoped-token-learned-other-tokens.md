# A scoped token learned other tokens' names, and its import never ended (S26)

**Found by.** Two models, testing tenants and the leads of a reading.

**Symptom.** A client's `owner` and the rejection of an import named another tenant's token. `clustermapctl import` committed over 200
rejections a second, without end.

**Cause.** The scope passed a client's record unchanged, and the import's errors ignored it. It also hid every checkpoint, so the tool chose
`import-1` again after each rejection.

**Fix.** Another owner is `@other`. A token sees its own checkpoints, and one rejection for any other. The tool then takes an id from its
file's digest, and stops with an error if a checkpoint that it cannot read rejects it again.

**Cost.** Up to one rejected command for each new import. Until the finalization, such a token needs `--request-id` if any import exists.

**Test.** `test_owner_of_a_visible_client_is_hidden` and `test_scoped_token_imports_beside_the_imports_of_others` in
`tests/integration/security/test_scoped_reads.py`.
