# With `max_source_silence = 0`, a wait could pass too soon after a restore

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** The manual offers that setting for reading while the source is away. A session that had it was told `success` for an LSN that the restored source had given out again.
- **Cause:** One setting both lifted the bound on silence and skipped the confirmation of waits.
- **Fix:** It now does only the first. `confirm_waits = off` does the second.
- **Test:** The wait after a restore in `postgres_source/positions.rs`.
- **Cost:** A client whose waits relied on the old setting, as behind a standby with no primary in the URL, must set the new one.
