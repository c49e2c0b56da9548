# Scrapes without a token occupied all connections (S24)

**Found by.** A model testing the limits.

**Symptom.** About 330 abandoned scrapes of `/metrics` a second left 16,384 connections open, and fences got 503.

**Cause.** Each scrape queued two scans of the map, and held its connection until they ended. Requests without a principal had no limit.

**Fix.** One collection runs at a time, and the scrapes that arrive meanwhile share the next. Each public route may have 1/32 of
`max_connections` open. A limit alone would have left the queue full for Prometheus, and a cache would have served old values.

**Cost.** A scrape may wait for two collections.

**Test.** `tests/unit/gateway/shared_scrape_test.cc`, and `test_scrapes_cannot_occupy_the_connections` in `tests/integration/poison/test_limits.py`.
