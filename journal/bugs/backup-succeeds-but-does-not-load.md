# A backup succeeded, and loaded nothing, because two views were out of order

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A view named a newer one in a `regclass` literal. psql exited 3, and no table was loaded.
- **Cause:** Views were ordered only by what they have in FROM, and any error undid the whole script.
- **Fix:** Names in literals order them too. And each view is made under a savepoint, so one that is refused for any reason fails psql but costs nothing else.
- **Test:** `a_view_comes_after_one_that_it_names_in_a_literal` and `a_view_that_the_loading_server_refuses_fails_psql_and_costs_nothing_else` in `backup.rs`.
- **Cost:** None.
