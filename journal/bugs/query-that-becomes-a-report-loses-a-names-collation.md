# A literal beside a `name` lost its collation when a short query became a report

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of the store and its indexes.
- **How it showed:** `login::name < 'a'` counted 0 rows of 5,000.
- **Cause:** The literal is lifted to a parameter, whose type is then plain text.
- **Fix:** A parameter that is compared with a `name` gets that type, which the second binding sees.
- **Test:** `a_literal_beside_a_name_keeps_its_collation_when_the_query_becomes_a_report`.
- **Cost:** None.
