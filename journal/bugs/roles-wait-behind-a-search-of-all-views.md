# The roles waited behind a search of all views

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an outside case on real processes.
- **How it showed:** Beside 12,000 views that each join wide tables, a replica that had caught up admitted no login: "this replica does not know the source's roles yet".
- **Cause:** Each reading of the roles searched the stored tree of every view for the names of custom settings, in one query. That never ended within its 30 s.
- **Fix:** Each version of a view is searched once, for about a second at a time, and the roles are sent in between. Until all have been searched, replicas refuse a custom setting that has not been tried.
- **Test:** `a_new_role_has_no_view_searched_again_for_the_settings_that_it_asks_for`, in `postgres_source/hidden_defaults.rs`.
