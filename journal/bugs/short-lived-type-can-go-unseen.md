# With a polled catalog, a short-lived type or schema can go unseen

**Open.**

- **Kind:** Wrong answers
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** It is made and dropped between two readings, and a replica shows a commit of that time without it.
- **Cause:** Its only trace is one more index entry, and a dead entry that goes just then offsets that. [Namesakes](type-hides-in-the-count-of-entries.md), which could change other answers, are found in any case.
- **What a fix needs:** To take every dead entry for a sign. Those last for half a minute after any `DROP`, and replicas would move only from one reading to the next for all that time.
- **Test:** `untold_changes::a_replica_does_not_deny_a_type_that_has_lived_between_two_readings` is expected to fail.
- **Cost:** None so far.
