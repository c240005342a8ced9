# A `pg_lsn` that comes from a subquery or `WITH` compares as text, so a stale replica can say that it has passed it

**Open.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of clients.
- **How it showed:** `0/2008F38` was greater than `0/10000138`. `max` and `ORDER BY` go by the text too.
- **Cause:** A position is `text`, and `gives_position` knows one only by its expression's shape.
- **What a fix needs:** A type of its own. Marking the text with a collation was considered, but the mark would outlive a cast to text. No fix has
  been tried yet.
- **Test:** `positions_compare_as_numbers_wherever_they_come_from` in `crates/freshet/tests/e2e/postgres_source/forms/constants.rs`, which is expected
  to fail.
- **Cost:** None, since nothing has changed.
