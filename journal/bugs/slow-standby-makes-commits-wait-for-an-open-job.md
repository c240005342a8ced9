# A slow standby held up commits, and could cost a copy of all tables

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test of the wait for standbys, as the cases `slow-standby-makes-commits-wait-for-an-open-job` and `slow-standby-costs-a-copy-of-all-tables`.
- **How it showed:** With a standby of the URL on a thin link, a commit of one row took 42 s behind a job's WAL. Under short transactions the slot grew until `--max-source-wal` dropped it. No release had this.
- **Cause:** [The wait for standbys](failover-loses-commits-that-replicas-showed.md) gave up only on one that received nothing, and so held the stream and its slot for as long as one lagged.
- **Fix:** A standby is given up once it has owed any place in the WAL for five seconds, whatever its progress.
- **Test:** `a_commit_does_not_wait_for_a_standby_to_receive_a_jobs_wal_through_a_thin_link` in `tools/e2e/tests/e2e/postgres_source/standbys/freshness.rs`.
- **Cost:** A failover to a standby that is further behind than that loses commits that replicas have shown.
