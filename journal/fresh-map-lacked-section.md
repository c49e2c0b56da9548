# A fresh map lacked a requested section

Status: current. Found by a model testing the client library.

## Symptom

A program that had omitted the access section with 0.4 was upgraded, and requested all. It reported a fresh map without
that section until the next epoch.

## Cause

It published [the cache's sections](cache-with-restricted-grant.md), and dropped the relay's complete map because that had
the same epoch.

## Fix

A map of the same epoch with other sections replaces the published one. Callbacks get strictly increasing epochs, so they
see it as a gap at the next one. A daemon always gets all sections, and loads no cache with fewer. No cost.

## Test

`test_fresh_map_has_the_sections_that_a_cache_of_0_4_omits` in
`tests/integration/test_library_cache_files.py`.
