# Declaring each schema once

Status: current. Commit: e91366f.

## Problem

A command was written in nine files: its handler, two lists in the module, the OpenAPI document, the Python types, the
table of `clustermapctl`, two manual pages and the test samples. A record kind took 24. Tests compared the copies, but
only by field name: the OpenAPI document had no `format`, so generated clients read epochs into 32 bits, and the help of
`--client-prefix` offered an empty value that the parser refuses.

## Options

| Option | Why not, or why |
| --- | --- |
| A schema file (JSON Schema, or FlatBuffers attributes) that generates the module's validation | Half of the validators normalize their value in C++ (addresses, keys, weights), so the handler and its fields would be in two languages, and the module would need a generator to build |
| A read route from which the module describes itself at run time | It would always match the active module, but Python types and `--help` are needed without a cluster, and the text would be in every instance |
| **`constexpr` declarations beside the handler, printed by a native program** | Chosen. The validator reads the same object that the generator prints, so a range cannot differ |

The output is checked in, because the Python package installs without a build. A test compares it with the generator's.

Descriptions and examples have a type that is empty in WebAssembly. Otherwise a corrected sentence would change the
module's hash, and so need a finalization, and would add to the memory that each call starts from.

Item fields are declared in `src/map/`, not in the module, because the gateway formats past epochs natively.

## Cost

`module_bench 1` before and after the conversion. Fuel is exact; the times, on a busy machine, varied by half between
runs of the same binary and showed no difference.

| Operation | Fuel before | After |
| --- | --: | --: |
| `client.grant` | 3,017 | 3,025 |
| `blocklist.add` | 1,706 | 1,706 |
| `daemon.fail` | 4,319 | 4,316 |
| `flag.set` (the largest rise of a command) | 1,677 | 1,702 |
| `/v1/daemons`, 1,000 items | 901,658 | 918,656 |

`client.unassign` then took one entry in `commands/client.cc`, its sample and its test. Attributes, a record kind with two
commands and a read, took three new files in the module and a line or a block in six others, before the libraries.

## What did not generate

- A bound between fields, such as `min_size` at most `size`. The old document hid this by giving `min_size` no maximum;
  with the true one, the test that compares the schema with the server had to learn the rule.
- Some arguments or columns of released operations, such as `daemon create --host`, which the default rule would make positional.
  They remain as customizations.
- Redaction. A field is declared secret, but the gateway must also hide a malformed body, so it still searches the text.
  A test sends every command that has a secret field and reads the audit trail as a reader.
