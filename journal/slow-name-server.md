# Names that the host resolves did not resolve

Status: current. Found by a model testing the client library.

## Symptom

`getaddrinfo` found a member's name, but no connection opened if the first name server took 300 ms and the second lacked
the zone, if answers were truncated and slow, or if `options use-vc` was needed.

## Cause

The next server is asked after 200 ms, and its negative answer ended the query. Over TCP, the query ended after that
timeout. c-ares 1.18 ignores `use-vc`.

## Fix

A query that fails after a server's timeout is repeated with glibc's default of 5 s for each server. The repetition runs
beside the later fast queries, and only supplies addresses, so a silent first server still costs 200 ms. The resolver
reads `use-vc` from `resolv.conf`. The cost is at most one more open query for each name and address family.

## Test

`test_slow_name_server_overrides_a_later_one_without_the_zone`, `test_slow_answer_over_tcp_is_accepted` and
`test_option_use_vc_selects_tcp` in `tests/integration/test_names.py`.
