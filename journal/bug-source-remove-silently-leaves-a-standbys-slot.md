# `source remove` left a standby's slot without a word

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** With a standby of the URL down, it exited 0. That standby's slot then kept all WAL.
- **Cause:** Errors from the other hosts were discarded.
- **Fix:** It drops what it can, and then fails, naming any host that does not answer.
- **Test:** `source_remove_names_a_host_that_it_cannot_reach` in `crates/freshet/tests/e2e/postgres_source/standbys/slots.rs`.
- **Cost:** None.
