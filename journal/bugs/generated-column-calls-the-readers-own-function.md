# A generated column called a function of its reader's

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A policy went by a generated column, `cardinality(restrictions)`. A role made her own `cardinality(text[])`, and saw the hidden
  row.
- **Cause:** Both binders took the column's expression for the client's own text, so the session's search path counted.
- **Fix:** It is bound as a view's text is.
- **Test:** `a_generated_column_calls_no_function_of_its_readers`.
- **Cost:** None.
