# Behind the built-in primary, exclusions were accepted and ignored

**Fixed.**

- **Kind:** Security
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** `cluster up --exclude-columns password` exited 0, and the replica showed the column.
- **Cause:** Both commands dropped the settings for PostgreSQL when the source was no URL.
- **Fix:** `cluster up` and `decoder` refuse each of them then. Only `--read` passes, since it keeps nothing off and may come from the environment.
- **Test:** `a_decoder_of_the_built_in_primary_refuses_an_exclusion` in `tools/e2e/tests/e2e/postgres_source/lasting_exclusions.rs`.
- **Cost:** None.
