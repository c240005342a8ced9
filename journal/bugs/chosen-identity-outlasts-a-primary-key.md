# An identity that `--set-replica-identity` chose fails updates once its index is dropped

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Run `REPLICA IDENTITY DEFAULT` once the table has its key.
- **Found by:** an independent model-run test.
- **How it showed:** The table had gained a primary key. A migration dropped the old unique constraint and updated rows, and failed with `55000` at every try.
- **Cause:** The decoder never takes an identity back, and PostgreSQL does not fall back on the primary key.
- **A fix to try:** Remember which identities are the decoder's, and put each back once the table has a key.
- **Test:** `it_is_taken_back_once_the_table_has_a_primary_key` in `postgres_source/source_upkeep.rs`, which is expected to fail.
