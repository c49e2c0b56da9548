# `clustermapctl` altered or dropped what was typed

**Found by** a model testing `attribute set`, which stored `--data_dir /srv/disk_1` as `--data-dir /srv/disk-1`. Models that read
the parser found the other rows.

| Input | Effect | Now |
| --- | --- | --- |
| A value that starts with `--` | Its underscores were replaced, like those of an option | Only a declared option is normalized |
| `attribute set cluster k -- --force` | argparse parsed the word as an option in its second pass | Words after `--` are marked as values |
| `safe-to-stop --host a --host b`, `--up --down` | The last value won, so the verdict omitted a host | Refused |
| `--wait-timeout` without `--wait` | The command did not wait for the barrier | It implies `--wait` |
| The id `1,024` | It selected daemons 1 and 24 | Refused. `1,124` remains a list, as lists such as `100,101` must |
| `--ttl 1.4`, `daemon fill --weight 0.0000001` | Rounded, the second to a drain | Refused |

**Cost.** A script that overrides an option by repeating it must pass it once.

**Tests.** `test_clustermapctl_input.py`. It also shows that `import --dry-run` escapes control characters, which a model had doubted.
