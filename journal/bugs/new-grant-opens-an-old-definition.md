# A new grant opened a view's old definition to an open transaction

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** One commit narrowed a view and granted it. An older `REPEATABLE READ` transaction read the wide view. A view that was narrowed or made `security_invoker`, and a table that got row security, also stayed open.
- **Cause:** The latest grants were paired with the snapshot's definitions.
- **Fix:** A view whose digest is no longer the latest gives `40001`. A login that is no role goes by the latest row security too.
- **Test:** `an_open_snapshot_loses_what_each_change_takes_away`, in [postgres_source/roles/in_force.rs](../../tools/e2e/tests/e2e/postgres_source/roles/in_force.rs).
- **Cost:** More `40001` in transactions that span a migration. A superuser who has set no role is spared.
