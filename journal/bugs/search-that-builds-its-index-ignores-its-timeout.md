# A query that built a missing index ignored timeouts and cancels

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of reads.
- **How it showed:** With `statement_timeout = 300ms`, a search just after `CREATE INDEX` ended after 12.6 s. A lookup in another table waited behind it.
- **Cause:** A probe or an estimate computes missing entries on its own thread, bounded by their number and not their cost. The store knew nothing of a statement's interrupt.
- **Fix:** Each is given the interrupt, and looks at it before each row, each 32 kB of a log, and every 10 ms of its wait for its turn. The probe then gives up, and the statement fails at its next check.
- **Test:** `a_probe_that_computes_missing_entries_stops_at_an_interrupt` in the store's `tests/store/indexes.rs`, which counts the rows.
- **Cost:** One small allocation for each scan of an index.
