# An object that came and went between two readings of the catalog was never seen

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** While the decoder was away, `staging.rates` was made, used and dropped. At the commits in between the source read it for `rates`,
  and the replica read `public.rates`. So it goes with views, casts and overloads.
- **Cause:** The decoder sees the catalog only when it reads it. It knows that it has been away (`source/poller.rs`), but that makes only unknown
  names wait.
- **Fix:** Replicas pass over every stretch in which the catalog may have changed (`translate/stretches.rs`). Marks in the stream have their readers stay on the
  snapshot from before it, so queries neither wait nor fail. A stretch lies between two readings if the decoder was away, if the fingerprint moved, if
  the physical WAL has a change of the catalog, or if the poller's session finds a trace (`source/stirrings.rs`): its caches have been told of a relation,
  a function or an operator, or an index has a new entry for a cast, a collation, a schema or anything in one. That takes no privilege. The last trace is the
  weakest: it is a count, so [namesakes are also looked for by name](type-hides-in-the-count-of-entries.md).
  Where stretches overlap, replicas show each place at which the commits are those that a reading saw, and [no other has changed the catalog](endless-migrations-hold-replicas-back.md). Heartbeats go by what is shown.
- **Test:** `a_table_that_came_and_went_while_the_decoder_was_away_hides_its_namesake_meanwhile` in `tools/e2e/tests/e2e/postgres_source/passing_states.rs` gave `1|public`
  for `1|staging`. In `short_lived.rs` beside it, a view, an overload and a cast that lived for milliseconds each gave a row that the source never had.
- **Cost:** After a restart or a reconnect of the decoder, replicas show nothing new until it has caught up. Commits near DDL, `ANALYZE` or a temporary table
  show some tens of milliseconds later, and [some endless migrations hold replicas back](overtaken-migrations-hold-replicas-back.md). Each reading runs three more small queries.
