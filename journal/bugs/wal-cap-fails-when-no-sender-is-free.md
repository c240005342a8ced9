# `--max-source-wal` was not enforced while no sender was free

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test of the promises.
- **How it showed:** The slot held 239 MB under a cap of 100MB, beside a decoder that ran.
- **Cause:** To drop the slot the decoder first claimed it, which takes a replication connection.
- **Fix:** If it gets none, and no other decoder has the claim, it drops the slot through an ordinary login.
- **Test:** `the_cap_on_wal_holds_when_no_sender_is_free` in `tools/e2e/tests/e2e/postgres_source/beside_copies/commands.rs`.
- **Cost:** None.
