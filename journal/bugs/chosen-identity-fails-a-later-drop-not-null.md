# An identity that `--set-replica-identity` chose fails a later `DROP NOT NULL`

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Give the table `REPLICA IDENTITY FULL` first.
- **Found by:** an independent model-run test.
- **How it showed:** The migration failed with `42P16`, and passed on a twin database.
- **Cause:** The decoder chooses `USING INDEX`, whose columns PostgreSQL keeps `NOT NULL`.
- **A fix to try:** Choose `FULL`. Replicas still go by a unique index under it.
- **Test:** `an_identity_that_the_decoder_chose_lets_its_column_become_nullable` in `postgres_source/source_upkeep.rs`, which is expected to fail.
