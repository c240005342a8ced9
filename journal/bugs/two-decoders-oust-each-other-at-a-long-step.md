# Two decoders ousted each other for ever at one long step

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run test of the system's limits.
- **How it showed:** After one migration of some 600,000 columns, or in a first copy of 50,000 tables, two decoders took the slot from each other without end. No commit showed.
- **Cause:** One thread judged the catalog, and also sent the reports and the probes that show life. A step of over 2 s looked like a pause, and the partner then met the same step.
- **Fix:** [Signs of life](../810-signs-of-life.md) have a thread of their own, and stop only if the session's thread is blocked.
- **Test:** `two_decoders_get_past_a_migration_of_a_million_columns`, in `postgres_source/signs_of_life.rs`, and the test in `postgres/src/pulse.rs`.
- **Cost:** With two decoders, the active one keeps one more connection to the source, with ten small queries a second.
