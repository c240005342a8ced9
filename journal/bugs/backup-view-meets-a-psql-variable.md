# psql took a part of a backup's view for one of its variables

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** The backup exited with 0, and the view with `a[1 : "PORT"]` was not loaded.
- **Cause:** The slice was printed with no space, and psql replaces `:"PORT"` and `:HOST`.
- **Fix:** The script has a space after each lone colon of a view or a default.
- **Test:** `a_slice_names_no_variable_of_psql` in `backup.rs`.
- **Cost:** None.
