# The binder's helpers could be called by their quoted names

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `"pg_trgm similarity"('a', 'a')` answered for a role that had lost `similarity`. With one argument it failed with `XX000`.
- **Cause:** Helpers and operators lie in the same tables as functions.
- **Fix:** A statement may call only a name that is a word, and six helpers that stand in texts which we write.
- **Test:** `no_helper_is_called_by_its_quoted_name`.
- **Cost:** None.
