# What was kept off reached replicas through a row type, or a new table

**Fixed.**

- **Kind:** Security
- **How it showed:** While pg_repack worked on `users`, a replica showed the excluded password in `repack.log_16400`. So did `users_new`, until a migration swapped it in.
- **Cause:** Protections went by the names of tables and columns, and passed only to children.
- **Fix:** [They follow the data](../225-what-is-kept-off-stays-off.md): into row types at any depth, and into later columns of the same name. pg_repack's tables are not followed.
- **Test:** `tools/e2e/tests/e2e/postgres_source/kept_off_elsewhere.rs`.
- **Cost:** An innocent new column with an excluded name needs a `--lift`. Where anything is protected, a column of a user's type that an open job adds and fills costs a copy of its table.
