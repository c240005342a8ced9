# A view with a column called `variadic` broke at an upgrade, and so did every backup

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** The stored view could not be read, and `freshet backup` saved nothing.
- **Cause:** The word was respelled wherever it stood. One view that did not parse failed all of `freshet_view_queries`.
- **Fix:** It is respelled only where an argument begins. A view that does not parse is saved as a comment.
- **Test:** `a_view_may_have_a_column_that_is_called_variadic` in `backup.rs`.
- **Cost:** None.
