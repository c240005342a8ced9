# `source check` passed sources that the decoder cannot follow

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** It said that nothing needs to change, and no row came: with a publication of the user's called `freshet`, with another cluster on
  the same slot name, and with a `CONNECTION LIMIT` of 4.
- **Cause:** `publication-problems.sql` and `server-problems.sql` asked about none of the three.
- **Fix:** The publication is [asked about](decoder-rewrites-the-users-publication.md). So are the limits on connections of the user, the
  database and the server: see `a_source_that_passes_the_check_can_be_followed` and `the_check_names_each_limit_on_connections_and_its_advice_is_enough`.
  While a living decoder has the slot, the check prints its advice and then fails, unless `--running` says that it is for that decoder's cluster.
- **Test:** `the_check_does_not_pass_a_slot_that_another_cluster_reads` in `tools/e2e/tests/e2e/postgres_source/verdicts.rs`. Without the fix the check passed.
- **Cost:** The check, and the first `cluster up`, refuse a limit of under eight connections, or seven with `--read wal`.
  A script that checks beside a live cluster needs `--running`, as seven tests did.
- **Attack:** The check first wanted 18, and so refused limits of 8, 9, 10 and 15, under which eight tables are copied and followed. With 7 (6 with
  `--read wal`) a start can stick. See `the_check_passes_the_fewest_connections_that_will_do`, which failed at the limit of 8.
