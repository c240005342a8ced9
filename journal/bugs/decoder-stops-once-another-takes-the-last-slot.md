# A decoder could not reconnect once all other slots were taken

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** An independent model-run test of the operator's tools, as the cases `decoder-stops-once-another-takes-the-last-slot` and `verify-keeps-the-decoder-from-reconnecting`.
- **How it showed:** It had its own physical slot, and said "no replication slot is free".
- **Cause:** Each session demanded a spare slot, which only a change of its slot's name needs.
- **Fix:** None is demanded while the slot exists under the name that the flags give it.
- **Test:** `a_decoder_that_has_its_slot_goes_on_when_all_others_are_taken` in `tools/e2e/tests/e2e/postgres_source/beside_copies/commands.rs`.
- **Cost:** None.
