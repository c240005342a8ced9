# Some rare valid syntax, such as `TABLE t` in a subquery, was `42601`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** The test has four forms.
- **Cause:** The parser lacks them.
- **Fix:** `TABLE t` is respelt wherever a query may begin. The other three are `0A000`: a value that is a set operation of queries in
  parentheses, an escape for a byte beyond ASCII, and a comment that touches an operator.
- **Test:** `rare_syntax_is_not_called_a_mistake`.
- **Cost:** None.
