# A view was stored as other SQL than it was given

**Fixed.**

- **Kind:** Security
- **How it showed:** A view with `owner = 'x\'' or true --'` gave every row, and one with `- -1` could never be read.
  `at >= '2020-01-01'` followed the reader's zone, and `date '01/02/2024'` the reader's `DateStyle`. `to_jsonb(t)`
  lacked a column that was added later.
- **Cause:** The tree was printed by sqlparser, which does not always double a quote, and was bound afresh by each
  reader. A table was cut to the columns that it had had.
- **Fix:** We quote strings and names ourselves, there and wherever else a tree is printed to be parsed again, and store
  only text that reads back as the same tree. Each literal that the binder reads as a date, a time or a `regclass` is
  spelled out first. Later columns are hidden from names and `*`, but not from the whole row.
- **Test:** `tools/e2e/tests/sql/stored_text.slt`, where 14 statements differed from PostgreSQL without the fix,
  and `a_query_is_stored_as_text_that_reads_as_the_same_query` in `crates/syntax/src/tests.rs`.
- **Cost:** A view whose text would not read back is `0A000`; we know of none. Views that were stored earlier are not
  mended.
- **Attack:** Of some seventy views, two were wrong: `'01/02/2020' IN (day, written)`, and the like with `BETWEEN`, had the literal
  spelled out for the text too. Unless it needs no change, that is now `0A000` (`a_views_literal_that_is_both_a_date_and_text_keeps_both_meanings`
  in `tools/e2e/tests/e2e/own_sql.rs`, which counted 0 for 1). Names with quotes in `COPY` and in the catalog's functions were right.
  A second reader tried 23 more views with such a literal, read under another `DateStyle` and zone. Each was right or refused.
