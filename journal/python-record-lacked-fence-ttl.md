# The Python `BlocklistEntry` lacked a field of the schema

Found by a model testing [an earlier fix](outage-between-proposal-and-commit.md), after which an existing test failed.

**Cause.** That fix added `ttl_seconds` only to `records.fbs`.

**Fix.** The class has the field, with the default 0, so calls of its constructor for 0.4 still work.

**Test.** `test_record_classes_have_the_fields_of_the_schema_in_order`.
