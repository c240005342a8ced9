# A mistake in the `--config` file prints the source's password

**Fixed.**

- **Kind:** Security
- **How it showed:** A missing quote, no quotes, a repeated key, and libpq's keywords in place of a URL each put the
  password on stderr, which under a service manager is the log.
- **Cause:** TOML's error quotes the line, and the parser of flags quotes a value that it refuses.
- **Fix:** A mistake in the file is named by its line's number. A complaint about a flag never repeats the value of
  `--source`, nor a word with `://`, `@` or `=`. A peer's address with `@` or `=` is refused, since addresses are
  logged.
- **Test:** `a_mistake_in_a_config_file_does_not_print_the_password`, which failed without the fix, and
  `a_mistake_in_a_flag_does_not_print_the_password`, in `tools/e2e/tests/e2e/mistakes.rs`.
- **Cost:** Those complaints no longer show the word that is wrong.
- **Attack:** Some fifty other mistakes, in flags, files and other commands. One printed it: `freshet status` given a
  database's URL. That is now refused (`a_database_url_in_place_of_a_nodes_address_is_not_printed`, which failed before).
