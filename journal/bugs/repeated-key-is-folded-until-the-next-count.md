# A key that a broken index lets in twice shows as one row, until the replica next counts its table

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Rebuild an index that may be corrupt.
- **Found by:** designing [the count](../460-rows-must-add-up.md).
- **How it showed:** An index lacked rows from before the first copy. Their keys were inserted again, and for up to two seconds
  the replica answered with one row for each. A replica counts in 2% of a core, so large tables make that longer.
- **Cause:** Writes are blind, and nothing tells the decoder of such an index. The source's own answers then depend on its plan.
- **What a fix needs:** A lookup for each insert, which ends blind writes. Neither stream tells such an insert from any other, so only a replica could know.
  It stages a job's runs in any order, and so could look only at the commit, which would then take as long as the job. PostgreSQL's own subscribers pay that price.
- **Its bound:** The fold shows until the next count: two seconds, plus fifty times what counting the replica's written tables takes. No row stays lost.
  Until the index is rebuilt the source has no one answer either: through that index it shows the replica's row, and by a scan both.
- **Test:** `repeated_keys::a_key_that_a_broken_index_lets_in_is_not_folded_before_the_next_count` is an expected failure.
  `replicas_find_repeated_keys_by_themselves_also_behind_a_relay` asserts the bound.
- **Cost:** No row stays lost: the table is copied once it has been counted.
