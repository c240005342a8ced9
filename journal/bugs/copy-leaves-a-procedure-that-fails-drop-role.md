# A copy makes `DROP ROLE` fail for a table's former owner

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Run `REASSIGN OWNED` or `DROP OWNED` first.
- **Found by:** An independent model-run test of the promises.
- **How it showed:** During a copy, `ALTER TABLE … OWNER TO new; DROP ROLE old` fails with `2BP01`, for a function `pg_temp_N.freshet_reads_as_…`. If the source crashes amid the copy, it goes on failing, unless the decoder's user is a superuser and so [can drop it](crash-amid-a-copy-leaves-a-procedure.md). `REASSIGN OWNED` or `DROP OWNED` gets past it.
- **Cause:** A table is read with its owner's rights through a temporary procedure, which that role must own. After a crash PostgreSQL removes it only when its temporary schema is used again.
- **What a fix needs:** Another way to take a role's rights for good. `SET ROLE` will not do, since the owner's function can undo it. A procedure that is made inside the copy's transaction would give that an id, which new slots wait for, and `DROP ROLE` would wait for the whole range. One for each query would be a hundred commits of DDL a second.
- **Test:** `the_former_owner_of_a_table_can_be_dropped_during_its_copy` in `tools/e2e/tests/e2e/postgres_source/beside_copies.rs` is expected to fail.
- **Cost:** None so far.
