# An error whose handler was skipped passed for the application's own mistake

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** `to_tsquery` under `WHEN syntax_error` gave `42601`, and a cast to `regclass` under `WHEN undefined_table` gave `42P01`. The
  source answers.
- **Cause:** No handler caught class 42, and that class kept its code.
- **Fix:** Those two are certain, and are caught. Any error whose handler is skipped is `0A000`, unless it is a cancel or one to retry.
- **Test:** `a_handler_catches_only_what_is_known_to_be_the_sources_error`.
- **Cost:** None.
