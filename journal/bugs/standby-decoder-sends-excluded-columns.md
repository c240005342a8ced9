# A standby decoder with other flags sent excluded columns and tables

**Fixed.**

- **Kind:** Security
- **How it showed:** the standby called itself ready, and after a takeover the replicas gave the passwords. So they did after a lone
  decoder was restarted with a flag forgotten.
- **Cause:** nothing compared a decoder's flags with those that the stream was made with.
- **Fix:** the catalog in the stream has them (`translate/choices.rs`). A decoder that would send more does not begin a session, and
  names the `--lift` that would let it. A standby says so beforehand, as it does of any other difference, and of a followed table that
  its user may not read. For a decoder that has lost its stream, see [its own entry](lost-decoder-disk-forgets-a-kept-off-column.md).
- **Test:** `a_standby_that_would_keep_less_off_says_so_and_does_not_take_over` and `a_decoder_that_is_started_without_its_exclusions_…`
  in `tools/e2e/tests/e2e/postgres_source/protections.rs`. Without the fix both nodes were ready.
- **Cost:** formats 5. Such a standby does not take over, so replicas lag until its partner returns or a person acts.
  Taking an entry out of `--exclude` or `--exclude-columns` needs `--lift` once.
- **Attack:** a damaged stream, an old disk and a new disk each let a forgotten flag through. `--lift` did not take a name as its flag
  had it, and its advice broke on a quote (`a_protection_is_lifted_by_the_name_that_its_flag_had`). All are mended.
