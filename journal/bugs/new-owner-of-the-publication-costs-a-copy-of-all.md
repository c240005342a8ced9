# With `pgoutput`, a new owner of the publication takes every table from readers during its copy

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test.
- **How it showed:** After `REASSIGN OWNED`, each table was `55006` for as long as a writer was open.
- **Cause:** Every way of membership has the `xmin` of `pg_publication`, since its options may have been changed and changed back.
- **A fix to try:** Make it a hidden copy.
- **Test:** `a_new_owner_of_the_publication_takes_no_table_from_readers` in `postgres_source/starved_tables.rs`, which is expected to fail.
