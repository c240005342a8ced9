# Beside many answers, readers of a table were refused, or waited for the longest to end

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** 40 clients each read 190 MB from a primary with 256 MB, at about 20 MB/s and with no pause, and 11 got `53200`. At `f6fbb40` all had their rows.
  Beside 40 idle cursors and four long scans, a read of 600 rows had no answer in 8 s, where it had taken 0.06.
- **Cause:** [A scan that found no room](answers-on-their-way-are-not-counted.md) ran on into its file until its end, and kept one of a few turns for as long. So a few filled all the files,
  and the next had nowhere to put its first batch.
- **Fix:** A plain scan need not run on. It puts one batch in its file, lets go of its page and its turn, and waits for its client or its cursor (`sql/src/plan/select.rs`). Reports and writes leave room for such batches.
  A scan among the equal rows of a table with no key can now let go of its page too.
- **Test:** `slow_readers_of_a_long_table_all_get_their_rows` and `long_scans_beside_idle_cursors_do_not_keep_a_short_one_waiting` in `tools/e2e/tests/e2e/waiting.rs`, which fail without the fix.
  `a_scan_that_rests_among_equal_rows_gives_each_as_often_as_it_is_there` in `crates/store/tests/store/reading.rs` guards the answers.
- **Attack:** Crowds of 60 cursors on a primary and on replicas gave each row once: forwards, backwards and among equal rows, beside their own and others' later writes, and a source's `ALTER TABLE` and `TRUNCATE`.
- **Cost:** Under such a crowd a scan seeks again for each batch, and what its client does not take at once passes through a file.
- **Not covered:** With no room in memory and none on disk, a scan can still get `53200` though its client is reading.
