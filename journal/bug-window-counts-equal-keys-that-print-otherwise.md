# A condition on the text of a window's key is applied after the window, where PostgreSQL applies it before

**Open.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** With `1 day` and `24 hours` in one partition, a replica counts two rows and the source one.
- **Cause:** PostgreSQL moves a condition on a partition's key beneath the window.
- **What a fix needs:** The same move, or a refusal. No fix has been tried yet.
- **Test:** `a_condition_on_the_text_of_a_partitions_key_comes_before_the_window` in `crates/freshet/tests/e2e/postgres_source/forms/differences.rs`,
  which is expected to fail.
- **Cost:** None, since nothing has changed.
