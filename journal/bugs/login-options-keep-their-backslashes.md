# A setting in a login's options kept its backslashes

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** A policy that read the setting showed no rows. `SET app.tenant = 007` likewise kept its zeros.
- **Cause:** Only an escaped space was undone, and numbers were kept as written.
- **Fix:** Options are split as by `pg_split_opts`, and `SET` prints an integer again.
- **Test:** `settings_are_read_as_postgresql_reads_them`, in [postgres_source/drivers/pools.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/pools.rs).
- **Cost:** None.
