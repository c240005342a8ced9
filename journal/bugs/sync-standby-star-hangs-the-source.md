# `synchronous_standby_names = '*'` hung every commit on the source

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** Set while a decoder ran, it made our sender the synchronous standby, ahead of a real one. A commit
  waited for us to confirm it, and we waited for it to show. Commits in other databases were acknowledged on our word alone.
- **Cause:** The setting was checked only when a session began.
- **Fix:** Each report is followed at once by one that has flushed nothing, and PostgreSQL passes over such a sender, even if
  the decoder is then paused. The prober also looks at the setting, twenty times a second, and ends the session. A position
  is reported only once the prober has looked since, so no commit is released before it has.
- **Test:** `a_decoder_that_comes_to_be_named_as_a_synchronous_standby_is_passed_over_and_hangs_up` in
  `tools/e2e/tests/e2e/postgres_source/waits.rs`. Without the fix, the sender was never passed over.
- **Cost:** `pg_stat_replication` has no `flush_lsn` for our sender. Replicas stand still until the setting names only real
  standbys, as they did after any reconnect. The slot is confirmed about 0.1 s later.
- **Attack:** Behind 17.6, with either way of reading, the slot still advances and a fast shutdown still takes 0.1 s. Until
  the prober looked, a report could still release another database's commit. So reports now wait for it, and
  `no_commit_is_released_on_our_word_before_the_decoder_has_seen_that_it_is_named` failed before that. We can know of
  the setting no sooner than the server has signalled it to the prober's process.
  A second reader saw the slot advance within 0.2 s under writes, and a fast shutdown take 0.1 s, on an older server and a recent one.
