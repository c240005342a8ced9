# With endless patience, an old primary that had answered once was not awaited when it went down

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run reading of the code.
- **How it showed:** Commits went on to replicas, though the manual says that they wait for any host that is down.
- **Cause:** A host that had answered as a primary was left out until it answered as a standby. It could come back as one, and be promoted, in between.
- **Fix:** With `forever` no host is ever left out. A primary's answer stands for what the stream wanted to pass before the question.
- **Test:** `with_endless_patience_commits_wait_for_an_old_primary_that_has_answered_and_gone_down` in `postgres_source/standbys/receipts.rs`.
- **Cost:** With `forever`, commits wait for a round trip to each host that is a primary, as they do for each standby.
