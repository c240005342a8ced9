# The catalog's checkpoint kept an excluded default whose column number an open transaction had reused

**Fixed.**

- **Kind:** Security
- **Found by:** reading the code.
- **How it showed:** An open transaction added an excluded column with a default, rolled back to a savepoint, and added another with a default. The first default was on the decoder's disk.
- **Cause:** Columns of open transactions were matched by number alone.
- **Fix:** They are matched by name too, as committed ones are.
- **Test:** `nor_one_whose_number_an_open_transaction_has_given_to_another_column` in `postgres_source/wal/checkpoints.rs`.
- **Cost:** None.
