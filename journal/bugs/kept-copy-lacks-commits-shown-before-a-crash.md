# A kept copy lacked commits that the replica had shown before a crash

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of copies.
- **How it showed:** A replica had shown 500,001 rows, was killed, and was overruled just after its start. It kept 208,551.
- **Cause:** The store was kept as it stood, and the stream that had the rest was then destroyed.
- **Fix:** A store that is not ready first applies its own stream, as it does for `freshet restore`.
- **Test:** `commits_that_only_the_stream_has_after_a_crash_are_kept` in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** The base backup begins after that replay.
