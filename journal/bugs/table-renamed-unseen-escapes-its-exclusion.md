# A table that took an excluded name and gave it up again, while no decoder ran, was replicated

**Fixed.**

- **Kind:** Security
- **Found by:** reading, while [renamed tables](excluded-table-flows-once-renamed.md) were mended.
- **How it showed:** With `--exclude audit`, that table was rotated twice while the decoder was down. The second old table was replicated. So was a partition that was made and detached meanwhile.
- **Cause:** Nothing in the catalog says what a table was called before.
- **Fix:** A session looks for traces. A table that the stream has never known stays off if it has been renamed, moved or detached since it was made, and has an excluded table's columns, or a key that is named for one. To keep off every such renamed table would lose the result of any migration that swaps tables. [One with neither trace](table-that-leaves-no-trace-escapes-its-exclusion.md) still escapes.
- **Test:** `lasting_exclusions::a_table_that_has_had_an_excluded_name_only_while_no_decoder_ran_stays_excluded`.
- **Cost:** One scan of the catalog for each entry of `--exclude`, as a session begins. A mere lookalike that is made and renamed while no decoder runs needs `--lift`, and the log says so.
