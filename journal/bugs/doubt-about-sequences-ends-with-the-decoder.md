# A restart of the decoder forgot that the sequences were in doubt

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** reading the code.
- **How it showed:** It has not been seen. If a decoder met a restore that had lost only WAL, and ended before it had read the sequences, its successor could send new rows beside the old reading. Four tries to force that on real processes all gave the right value.
- **Cause:** The doubt was only in memory, and the next session need see no restart of the source.
- **Fix:** Every session begins in doubt. Its first commit withdraws the last reading, unless a new one has come.
- **Test:** `a_sessions_first_commit_withdraws_the_reading_of_an_earlier_one` in `postgres_source/sequences.rs`, which tests the sequencer alone.
- **Cost:** At most one small commit in each session.
