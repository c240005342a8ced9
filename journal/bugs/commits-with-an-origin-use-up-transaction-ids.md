# With `pgoutput`, following a subscriber uses up to 105 of its transaction ids a second

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Read the physical WAL.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** Commits that have a replication origin are each followed by a landmark of 21 ids, five times a second at most. That brings the vacuum against wraparound on every three weeks.
- **Cause:** `pgoutput` gives such a commit the origin's time, so only a landmark [tells it from a restored server's](two-restarts-and-a-clock-hide-a-restore.md).
- **What a fix needs:** Another proof of such a commit. Fewer landmarks would delay commits by as much, and none would make each restart of the source cost a copy. The physical WAL has the server's own time, and needs none.
- **Test:** `what_the_source_pays::a_commit_with_an_origin_costs_the_source_no_score_of_transaction_ids` is expected to fail.
- **Cost:** None so far.
