# A user's function named `coalesce` took the place of the keyword

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A role made `"coalesce"(text, text)` in a schema of a definer's path. The definer's plain `coalesce(…)` ran it with the owner's
  rights.
- **Cause:** A name was taken for a user's unless `pg_proc` had a built-in function of that name. Words of the grammar have no row there.
- **Fix:** A bare word that PostgreSQL's grammar does not take for a function's name means no function of the source's. The helpers that we write into
  a client's text now name `pg_catalog`.
- **Test:** `a_word_of_the_grammar_means_no_function`.
- **Cost:** None.
