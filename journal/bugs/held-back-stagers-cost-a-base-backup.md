# A replica whose stagers had been held back threw its store away

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** In the code, and then in its test: "the spools cannot fill the store", upon which a replica stops answering and takes a base backup.
- **Cause:** A job that was staged while it was open is applied without the stagers. Their feed passes its commit only when one of them next looks for work, and retention waits for a
  feed for a minute at most. Stagers can wait longer than that for compactions, and now also [for a vacuum](ended-transactions-gather-during-one-vacuum.md).
- **Fix:** Before a stager looks for work, the feed passes all that the store has flushed (`crates/replica/src/staging/mod.rs`). Retention drops nothing later than that.
- **Test:** `stagers_that_were_held_back_do_not_miss_the_spool_of_a_job_that_has_been_applied`, in the same file.
- **Cost:** None.
