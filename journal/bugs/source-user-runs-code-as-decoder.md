# An ordinary user of the source had code run with the decoder's rights

**Fixed.**

- **Kind:** Security
- **How it showed:** A user's function ran as `postgres`, and read `pg_authid`: through a view that took a table's name
  during its copy, an enum's cast to text, a constant array of a domain, and with `standard_conforming_strings` off. We then
  found three more: a column that takes another's name, `constraint_exclusion = on`, and a partition key, which the mirror
  had computed.
- **Cause:** The copy checked a table only after its query had run, and cast values to text. The guard on generated columns
  missed constants and casts, and rested on a setting that a database's owner may change.
- **Fix:** A statement before each query fails unless the names still stand for the same table, file and columns, and views
  are ruled out. Values are printed and not cast. An expression is not sent if it spells a domain or a row type of a user's,
  or uses a type that has a user's cast. The settings are pinned at login. [A way through the
  planner](planning-a-copy-runs-a-users-function.md) is still open.
- **Test:** The first five in `tools/e2e/tests/e2e/postgres_source/users_code.rs`. Without the fix, the spy was called
  in four, and in the one about settings the decoder never started.
- **Cost:** Replicas refuse those generated columns, and `pg_get_partition_constraintdef` under a key that calls a
  user's function. One more small statement in each query of a copy.
- **Attack:** Traps in parents' indexes, views, domains and the database's `search_path` were not sprung. One was: a cast to
  a domain in a partition key had the mirror run that domain's check. It is now left out too, as
  `nor_the_check_of_a_domain_in_one` shows, which failed before.
  Nine more keys, with arrays, rows and ranges of a domain and a user's cast, sprang nothing.
