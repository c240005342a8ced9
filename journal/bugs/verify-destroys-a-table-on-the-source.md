# `freshet verify` could undo a committed migration on the source

**Fixed.**

- **Kind:** Lost data
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** With `pgoutput`, a migration's backend was paused in its commit while `verify` began. `ALTER … TYPE bigint` succeeded, and the table then had none of its 1,000 rows. Seen on 15.18, 16.10 and 17.6, and not on 18.7.
- **Cause:** PostgreSQL's, and Freshet set it off. A slot's snapshot takes a transaction for ended once its commit is in the WAL. A reader that finds it unmarked in `pg_xact` writes "aborted" into its rows, here of `pg_class`. `verify` waited only for commits that the stream is sent, and `pgoutput` sends none that has only DDL.
- **Fix:** Before any row is read under that snapshot, the decoder waits until ordinary snapshots see all that it does.
- **Test:** `verify_reads_nothing_while_a_commit_that_its_snapshot_sees_is_under_way` in `tools/e2e/tests/e2e/postgres_source/beside_copies/commands.rs`.
- **Cost:** One more login for each `verify`.
