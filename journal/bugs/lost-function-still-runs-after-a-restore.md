# A kept call ran a body that a restore had lost

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the promises.
- **How it showed:** After the fresh copy, an open session's `SELECT net(1)` gave the lost deploy's 666.
- **Cause:** A function's digest stood on its row's `xmin`, and the corrected deploy got the same transaction id.
- **Fix:** The digest covers the row's contents too. A kept plan compares a view's text itself.
- **Test:** `a_kept_call_does_not_run_a_body_that_a_restore_has_lost`.
- **Cost:** The source hashes each function's body whenever the decoder lists them. Every function gets a new digest once, at the
  upgrade.
