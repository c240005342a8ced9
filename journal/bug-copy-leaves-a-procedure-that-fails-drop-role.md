# A copy makes `DROP ROLE` fail for a table's former owner

**Open.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test of the promises.
- **How it showed:** During a copy, `ALTER TABLE … OWNER TO new; DROP ROLE old` fails with `2BP01`, for a function `pg_temp_N.freshet_reads_as_…`. If the source crashes amid the copy, it goes on failing. `REASSIGN OWNED` or `DROP OWNED` gets past it.
- **Cause:** A table is read with its owner's rights through a temporary procedure, which that role must own. After a crash PostgreSQL removes it only when its temporary schema is used again.
- **What a fix needs:** Another way to take a role's rights for good. `SET ROLE` will not do, since the owner's function can undo it. What a crash leaves could be dropped by the next session; that has not been tried.
- **Test:** `the_former_owner_of_a_table_can_be_dropped_during_its_copy` in `crates/freshet/tests/e2e/postgres_source/beside_copies.rs` is expected to fail.
- **Cost:** None so far.
