# A long default makes PostgreSQL's sender fail, so that jobs are not streamed

**Open.**

- **Kind:** Memory and delay
- **Workaround:** Read the physical WAL.
- **How it showed:** A table has a default so long that the catalog toasts it, and another after it. After each `ANALYZE`, a job on it cost two
  reconnects, and no open job was streamed until it ended.
- **Cause:** The sender of PostgreSQL 15 and 18 fails with "unexpected table_index_fetch_tuple call during logical decoding" when it streams such a
  table with a cold cache. The decoder then asks for whole transactions.
- **Mended so far:** Before it streams, a sender is made to load such tables, provided that they have not changed within the slot's reach (`source/long_defaults.rs`). After that failure the decoder
  first tries a new sender, with streaming (`session/sender_failures.rs`). So a job is streamed unless its table was analyzed, vacuumed or altered while it ran, or in the half minute or so before.
- **What a fix needs:** For the rest, a fix in PostgreSQL, where it should be reported. Every sender replays that word of a change from the slot's WAL, and forgets the table. Tried by hand on 15 and 18: one
  that had loaded the table failed just as a cold one did. It loads a table again only to decode a row of it, and runs no query of ours while it streams. `--read wal` has no such sender.
- **Test:** `a_job_on_a_table_with_a_long_default_is_staged_while_it_is_open` in `tools/e2e/tests/e2e/postgres_source/job_delays.rs` is expected to fail.
  `a_job_on_a_table_with_a_long_default_is_staged_if_that_was_analyzed_long_before` passes.
- **Cost:** One more query at each connection. Where the new sender fails too, a third reconnect. The first form of this [could crash the source](senders-cache-crashes-the-source.md).
