# `source remove` dropped another subscriber's slot

**Fixed.**

- **Kind:** Lost data
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** A cluster read the WAL under `--slot orders`, beside a logical slot `orders` of another consumer. The command dropped both.
- **Cause:** A person's word counted as proof for any logical slot of that name.
- **Fix:** With `--read wal`, or beside our physical slot, a logical one is dropped only if our marked publication speaks for it.
- **Test:** `source_remove_leaves_a_subscribers_slot_that_has_the_name_of_our_physical_one` in `tools/e2e/tests/e2e/postgres_source/beside_copies/commands.rs`.
- **Cost:** A logical slot of ours that has outlasted a change to the WAL, beside a given publication, needs `--read pgoutput`.
