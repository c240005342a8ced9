# `source remove` left a standby's slot without a word

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** With a standby of the URL down, it exited 0. That standby's slot then kept all WAL.
- **Cause:** Errors from the other hosts were discarded.
- **Fix:** It fails before it drops anything, naming the host that does not answer. Dropping what it could was tried first, but the second run then took a subscriber's slot for ours (`source-remove-run-again-drops-a-subscribers-slot`).
- **Test:** `source_remove_names_a_host_that_it_cannot_reach` in `tools/e2e/tests/e2e/postgres_source/standbys/slots.rs`.
- **Cost:** None.
