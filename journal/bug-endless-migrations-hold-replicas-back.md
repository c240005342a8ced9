# With `pgoutput`, migrations that never pause can hold replicas back until they end

**Open.**

- **How it showed:** One session ran `ALTER TABLE` in a loop, beside a steady mix of synchronous and asynchronous commits. Replicas went on answering, rightly, at one
  old commit. `TRUNCATE` in a loop, or `track_counts = off`, gives the same sign.
- **Cause:** It is the price of [passing over commits](bug-documented-short-lived-objects.md) whose catalog is not proved, and that bug gave wrong answers. While
  every reading finds a change, replicas move only to a place where the commits are exactly those that a reading saw. With such a mix there is hardly one.
- **What a fix needs:** To know that the commits out of order did not change the catalog. [The physical WAL says so](bug-temporary-tables-stop-replicas.md), and `pgoutput`
  does not. Their locks might tell, for changes of relations. That has not been tried.
- **Test:** `endless_migrations_stop_no_replica_beside_commits_out_of_order` in `crates/freshet/tests/e2e/postgres_source/short_lived.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
