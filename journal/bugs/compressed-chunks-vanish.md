# The rows of a chunk vanished when TimescaleDB compressed it

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an outside case on real processes.
- **How it showed:** A hypertable of 2,880 rows showed 1,440, and `verify` agreed.
- **Cause:** Compression empties the chunk, and only the extension's planner shows its rows again.
- **Fix:** [The judge follows the extensions' registries](../470-tables-whose-rows-lie-elsewhere.md), and sets the table aside.
- **Test:** `extensions::a_hypertable_is_followed_but_while_it_has_compression`.
- **Cost:** Such a hypertable is not replicated.
