# Over a slow link, a large catalog was never read

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A source had 70,000 columns, behind a tunnel that carried 600 kB a second. The server hung up in the middle of their schemas, at each try.
- **Cause:** The answer is larger than the sockets' buffers. The server [hangs up](paused-reading-holds-the-catalog.md) if it can send nothing for a second, since it holds locks, and a tunnel makes room only in large steps.
  Before that limit, it hung up on the idle transaction while the buffers drained.
- **Fix:** A decoder that has lost such an answer asks for the schemas in parts of about 500 kB from then on, which fit in the buffers (`source/catalog.rs`).
- **Test:** `a_catalog_that_is_larger_than_the_sockets_buffers_is_read_over_a_slow_link` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`.
- **Cost:** One failed try. Each later reading of that process takes a query for every 1,500 columns, in the order of an index. `source check` and `verify` [make both tries at once](check-fails-over-a-slow-link.md).
