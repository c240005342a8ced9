# While a replica caught up, a cast to an enum used the labels of a later commit

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** With the decoder down, one commit renamed a label, added another and logged that. During the catch-up one statement saw the new
  labels, and no row in the log.
- **Cause:** A cast takes its enum from any table that has it (`sql/src/system/relations.rs`). A table that is altering has its newest definition
  already, and only queries of that table wait.
- **Fix:** A type that only altering tables have makes the statement wait as they would (`Relations::check_settled`). Besides, replicas now
  [pass over](documented-short-lived-objects.md) the commits of a catch-up.
- **Test:** `a_cast_to_an_enum_has_the_labels_of_the_commit_that_is_shown` in `tools/e2e/tests/e2e/postgres_source/passing_states.rs`.
  The replica gave `{new,deposit,sent,paid}` beside an empty log.
- **Cost:** Such a cast may wait for a moment.
