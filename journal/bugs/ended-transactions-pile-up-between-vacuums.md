# Large transactions that write many tables take a replica over its budget between two vacuums

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** One client wrote a row with a key of 2 kB to each of 200 tables, in 20 transactions a second. With no snapshot
  open, the replica reached 380 MiB of 160.
- **Cause:** An entry has two keys for each table. It is retired by a vacuum that follows a flush, and both came only by the clock,
  up to 18 s later.
- **Fix:** Each time that transactions have ended whose entries take 4 MB, the store flushes and vacuums at once. A primary does too.
- **Test:** `heavy_entries_do_not_pile_up_while_the_vacuum_rests` in `crates/store/tests/store/memory.rs`.
- **Peak:** 69 MiB at 9 transactions a second, beside 180 without the fix on the same busy machine.
- **Cost:** More flushes and vacuums under such a load. The call does not cut short a vacuum that is under way, which was
  [another bug](ended-transactions-gather-during-one-vacuum.md).
