# A `pg_lsn` that came from a subquery or `WITH` compared as text

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of clients.
- **How it showed:** `0/2008F38` was greater than `0/10000138`. `max` and `ORDER BY` go by the text too.
- **Cause:** A position is `text`, and `gives_position` knows one only by its expression's shape.
- **Fix:** `pg_lsn` is a type of its own, whose sort key is its number. It serves columns, parameters and variables too. Marking the text
  with a collation was considered, but the mark would outlive a cast to text.
- **Test:** `positions_compare_as_numbers_wherever_they_come_from`.
- **Cost:** A simple query calls the column `pg_lsn`, as PostgreSQL does. A described statement still says `text`. An array of positions is refused.
