# A handler caught the error of a date that the source reads

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** The usual `safe_to_date` gave NULL for `1984-00-00`, which the source reads as the first of January. So it was for base64 with
  stray last bits.
- **Cause:** An error of class 22 was trusted unless somebody had marked it as in doubt.
- **Fix:** A handler catches only an error that is marked as certain. See [730](../730-which-errors-a-handler-catches.md).
- **Test:** `a_handler_catches_only_what_is_known_to_be_the_sources_error`.
- **Cost:** Beneath a handler, errors that nobody has compared with PostgreSQL's are `0A000`.
