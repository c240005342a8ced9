# A waiting write took a new row for the deleted one that had had its key

**Fixed.**

- **Kind:** Lost data
- **How it showed:** `DELETE … WHERE id <= 2` waited for row 1. Others deleted row 2, inserted a new one and updated it, and the
  `DELETE` removed that. docs/sql.md admitted it.
- **Cause:** a row's history was read only if some key had been changed lately, and not after a plain delete. The store also
  collected plain deletes that older readers could not see. A second fault lay beside it: a row that a large transaction had moved
  was taken for deleted, if another transaction freed the new key between the two halves of the move.
- **Fix:** every delete is stamped by its row's hash, or noted with its large transaction's commit, and a write reads the history
  of a changed row if either is later than its view. The store keeps deletes for older readers, though only the last of several
  plain ones. A moved row's history begins with its mover's commit. A write of one key with no subquery has no view, and may still
  act as if it had come later.
- **Test:** the story `tools/e2e/tests/stories/a_new_row_is_not_the_old_one.txt`, which gave `DELETE 2` for PostgreSQL's
  `DELETE 1`; `an_older_reader_keeps_one_of_the_deletes_that_its_key_has_had` in `crates/store/tests/store/garbage.rs`;
  `a_row_is_followed_to_a_key_that_was_freed_while_it_was_on_its_way` in `crates/primary/tests/primary/last_holders.rs`. All three
  failed without the fix.
- **Cost:** a write that finds a row changed, and perhaps deleted, waits until that commit is applied, and reads the row's
  history. An old reader keeps one more small version for each key that is deleted and used again, or up to one
  for each delete while keys are being changed. The stamps take 2 MB.
- **Attack:** sessions moved, deleted and reinserted rows at random, in small and large transactions. Each row was changed exactly
  as often as its statements said. By reading, a compaction that was not shown a change of key between two deletes dropped the older.
  It now keeps those before the last change of key: `a_compaction_keeps_each_delete_that_a_change_of_key_may_have_followed`.
