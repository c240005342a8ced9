# From 18, a `NOT NULL` that was `NOT VALID` made an index the key, and set its table aside

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A table with `REPLICA IDENTITY FULL` and NULLs in a unique column was set aside after `ADD NOT NULL email NOT VALID`, with the advice to delete rows.
- **Cause:** `attnotnull` is true for such a constraint, although old rows may hold NULL.
- **Fix:** Only a validated constraint counts, for the key and for the remedy that names an index. `VALIDATE CONSTRAINT` writes no row that the poller watches, so the index becomes the key at the table's next change. Until then whole rows serve.
- **Test:** `an_index_is_no_key_while_its_columns_not_null_is_not_valid` in `tools/e2e/tests/e2e/postgres_source/keys.rs`.
- **Cost:** none.
