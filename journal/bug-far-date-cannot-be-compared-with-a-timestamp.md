# Comparing a date past the year 294276 with a timestamp is `22008`

**Open.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** The source answers.
- **Cause:** The date is cast to a timestamp first.
- **What a fix needs:** A comparison of the two types. No fix has been tried yet.
- **Test:** `a_date_past_all_timestamps_can_be_compared_with_one` in `crates/freshet/tests/e2e/postgres_source/forms/differences.rs`, which is
  expected to fail.
- **Cost:** None, since nothing has changed.
