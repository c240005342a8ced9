# A job that adds a protected row type to a composite type sends its values to the spools

**Open.**

- **How it shows:** `users` is protected, and a followed table has a column of the composite type `entry`. One transaction runs
  `ALTER TYPE entry ADD ATTRIBUTE who users`, and fills that field. Its rows reach the spools of the decoder and the replicas. The commit sets the table aside, so no query shows them.
- **Cause:** `pgoutput` describes a column by its type's oid, which has not changed, and the catalog does not show an open transaction's DDL. So `Layout::new` vouches for the column.
- **Why there is no small fix:** Counting a value's fields misses a transaction that drops one field and adds another. Dropping every composite value of an open
  transaction would cost a copy after each job on such a table, wherever anything is protected. A fix must hold those rows in the enciphered spill until the commit.
- **Way around it:** Commit the `ALTER TYPE` by itself.
- **Test:** `nor_does_a_field_that_an_open_job_has_added_to_a_composite_type` in `crates/freshet/tests/e2e/postgres_source/kept_off_elsewhere.rs` is expected to fail.
  Its first form waited for the replica while the job was open, and timed out: later commits wait meanwhile, presumably as [beside a locked row type](bug-row-type-makes-commits-wait-for-a-lock.md).
