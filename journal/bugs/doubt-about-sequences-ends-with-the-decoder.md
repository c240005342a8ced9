# A restart of the decoder forgot that the sequences were in doubt

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** reading the code.
- **How it showed:** The source was restored and had lost only WAL. The decoder met it, and ended before it had read the sequences. Its successor sent new rows beside the old reading, which claimed to cover them.
- **Cause:** The doubt was only in memory, and the next session saw no restart of the source.
- **Fix:** Every session begins in doubt. Its first commit withdraws the last reading, unless a new one has come.
- **Test:** `not_even_if_the_decoder_that_met_the_restore_ends_before_it_reads_them` in `postgres_source/sequences.rs`.
- **Cost:** At most one small commit in each session.
