# A login to another database got the followed one's rows

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** on a server with one database for each customer, a client that named `south` got the rows of `north`.
- **Cause:** the login never looked at the name.
- **Fix:** behind PostgreSQL, any name but the followed one and `freshet` is `3D000`. The built-in primary still takes any
  name, since it has no second database to be mistaken for.
- **Test:** `only_the_followed_database_can_be_named` in
  `tools/e2e/tests/e2e/postgres_source/session_defaults.rs`.
