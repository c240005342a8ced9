# A bare column with a wrong letter excluded nothing

**Fixed.**

- **Kind:** Security
- **Found by:** reading the code, after [a mistyped list](mistyped-column-list-excludes-nothing.md).
- **How it showed:** With `--exclude-columns pasword` the decoder warned, and sent the passwords.
- **Cause:** A bare name could be meant for a column that a migration will add.
- **Fix:** A new bare name that matches no column in any case is refused, as with `--exclude`. A column that is yet to come is written `*.token`. The two forms are one exclusion, and one that the stream has already is not checked again.
- **Test:** `a_bare_column_with_a_wrong_letter_is_refused_and_a_future_one_is_named_as_such` in `postgres_source/lasting_exclusions.rs`.
- **Cost:** A new cluster that excludes a future column, and `source check` of any, need the longer form.
