# After an upgrade, an old default failed inserts, and backups did not load

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A built-in primary of `794afb5a` had the default `random() < 0.5 = true`. After the upgrade inserts were `42601`, and `freshet backup` exited 0 with a script that loaded nothing. Views with that form, a table's `AS 'name'` or an unused `WINDOW` were refused.
- **Cause:** Stored text was read by today's stricter rules, and a backup wrote defaults unchecked.
- **Fix:** `syntax/stored.rs` gives stored text today's spelling of what it meant. It needs no mark of the format, since no statement can store those forms now.
  An unused window with a call stays refused: the first fix dropped it, and a model-run test showed that an aggregate there had grouped the query.
  A backup respells them too, also from an old server. A default that still does not parse or bind is saved as a comment, and the command fails after it has saved every row.
- **Test:** `a_default_and_views_in_forms_that_only_an_old_release_took_still_work_and_are_saved` in `backup.rs`, on a directory that `794afb5a` wrote.
