# A kept copy lacked a table whose copy had ended just before the replica crashed

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of kept copies.
- **How it showed:** The replica had shown 200,001 rows, and was killed 2 s later. After a restore of the source its kept copy gave `55006` for the table, and so did `--salvage` of its own directory.
- **Cause:** The applier passes a copy's commit if its rows are not yet staged, and makes it later. In the replay after the crash it ran on to the stream's end, where the store was kept. A kept copy has no stream from which to finish that.
- **Fix:** After a start, the applier waits for each copy that its own stream had whole. Making the late commits just before the store is kept was rejected, since there is then no later position to make them at.
- **Test:** `so_is_a_table_whose_copy_had_ended_just_before_the_crash` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** A replica that restarts amid a copy answers only once it has staged the ranges that it had received.
