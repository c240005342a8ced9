# A kept copy refuses every query of the catalog if the source was lost just after a migration

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of kept copies.
- **How it showed:** Its tables answer, but `pg_tables` and even `pg_roles` are `55006` for good, so `\dt` and `pg_dump` fail.
- **Cause:** The mirror of the catalog is read beside the stream, and its readers wait until it covers the last migration. In a kept copy it never will.
- **What a fix needs:** A mirror that commits with the migration. Falling back to the last one was rejected: a dump would then succeed without the new columns and tables, and their rows. Meanwhile `freshet_tables` lists the tables, and `\copy` saves each.
- **Test:** `the_catalog_can_be_read_if_the_source_is_lost_just_after_a_migration` in `postgres_source/kept_copies/last_copies.rs` is expected to fail whenever the loss comes in time.
- **Cost:** None so far.
