# `source check` passed a source that had closed a function to the decoder

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** With `inet_server_addr()` revoked it said that nothing needs to change, and the decoder never started. The test of the printed grants failed likewise for `pg_get_userbyid`.
- **Cause:** Its list of needed functions lacked these, `inet_server_port`, `to_regproc`, `to_regoper` and `obj_description`.
- **Fix:** They are listed.
- **Test:** `the_check_finds_closed_functions_whose_names_do_not_begin_with_pg` in `tools/e2e/tests/e2e/postgres_source/beside_copies/commands.rs`.
- **Cost:** None.
