# A job that adds a protected row type to a composite type sends its values to the spools

**Fixed.**

- **Kind:** Security
- **How it showed:** `users` is protected, and a followed table has a column of the composite type `entry`. One transaction runs
  `ALTER TYPE entry ADD ATTRIBUTE who users`, and fills that field. Its rows reached the spools of the decoder and the replicas. The commit set the table aside, so no query showed them.
- **Cause:** `pgoutput` describes a column by its type's oid, which has not changed, and the catalog does not show an open transaction's DDL. So `Layout::new` vouched for the column.
- **Rejected:** Counting a value's fields misses a transaction that drops one field and adds another. Dropping every composite value of an open
  transaction would cost a copy after each job on such a table. Holding those rows in the enciphered spill until the commit, which we first took for the only way, would leave the whole job to its commit.
- **Fix:** An open transaction's DDL does leave one trace: the `xmax` of the type's row in `pg_class`. Where anything is protected, the decoder looks at that row, once for each batch of a job's messages
  that writes a table with a composite type (`translate/src/new_fields.rs`). If a field has been added, or may have been, the job's rows for that table are dropped and the table is copied.
- **Cost:** One query for each such batch. Any open change of that row counts, so a job beside an open `GRANT` on a table whose row type it writes costs a copy too.
- **Tests:** `nor_does_a_field_that_an_open_job_has_added_to_a_composite_type` in `tools/e2e/tests/e2e/postgres_source/kept_off_elsewhere.rs` was an expected failure.
  `a_job_that_only_writes_composite_values_costs_no_copy` holds the other side. Rows of a job that was rolled back before the question have no test.
