# A bare column with a wrong letter excluded nothing

**Fixed.**

- **Kind:** Security
- **Found by:** reading the code, after [a mistyped list](mistyped-column-list-excludes-nothing.md).
- **How it showed:** With `--exclude-columns pasword` the decoder warned, and sent the passwords.
- **Cause:** A bare name could be meant for a column that a migration will add.
- **Fix:** A new bare name that matches no column is refused if it is a letter or two from one, unless it is written `*.token`. The first fix refused every name that matched none. That stopped decoders which exclude a future column as the manual has always said. The two forms are one exclusion, and one that the stream has already is not checked again.
- **Test:** `a_bare_column_with_a_wrong_letter_is_refused_and_a_future_one_is_named_as_such` in `postgres_source/lasting_exclusions.rs`.
- **Cost:** A future column whose name is near another's needs the longer form. A name that is further off still gets only a warning.
