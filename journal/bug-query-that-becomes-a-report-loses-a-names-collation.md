# A literal beside a `name` loses its collation when a short query becomes a report

**Open.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of the store and its indexes.
- **How it showed:** `login::name < 'a'` counted 0 rows of 5,000.
- **Cause:** The literal is lifted to a parameter, whose type is then plain text.
- **What a fix needs:** A type `name`. No fix has been tried yet.
- **Test:** `a_literal_beside_a_name_keeps_its_collation_when_the_query_becomes_a_report` in
  `crates/freshet/tests/e2e/postgres_source/locales/prepared.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
