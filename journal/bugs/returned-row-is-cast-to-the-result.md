# PL/pgSQL's `RETURN` converted a row whose fields had other types

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run test of `d86555c7`.
- **How it showed:** `RETURN ROW(1.5, 2)` for a pair of integers gave `(2,2)`. The source fails with `42804`.
- **Cause:** The fields were assigned, as a variable's are. Only `RETURN QUERY` compared their types.
- **Fix:** `RETURN` and `RETURN NEXT` compare them too.
- **Test:** `a_returned_row_must_have_the_types_of_the_result` in `tools/e2e/tests/e2e/postgres_source/meaning/functions/rows_and_names.rs`.
- **Cost:** None.
