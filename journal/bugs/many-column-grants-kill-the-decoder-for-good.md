# Many column grants ended the decoder at every start

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of large catalogs.
- **How it showed:** With 200 roles, 199 columns and 256 tables, each start panicked with "a run of 25382258 bytes".
- **Cause:** Rights were packed 256 to a run, whatever their size.
- **Fix:** One packer bounds the runs of rights, settings and oids by bytes.
- **Test:** `grants_of_every_column_to_many_roles_leave_in_small_runs`, in `crates/translate/tests`.
- **Cost:** None.
