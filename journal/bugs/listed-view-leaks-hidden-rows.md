# On Freshet's own primary, a listed view could not hide rows

**Fixed.**

- **Kind:** Security
- **How it showed:** A user who was held to one view ran `SELECT * FROM shown WHERE note::int = 1`. The error quoted a
  row that the view hides.
- **Cause:** The user's condition was pushed beneath the view's join. Only a view with `security_barrier` was fenced, and
  our own primary refuses that option.
- **Fix:** `query/src/bind/views.rs` also fences every view that reads, at any depth, a table which its reader may not. That holds behind PostgreSQL too.
- **Test:** `no_error_quotes_a_row_that_a_listed_view_hides` in `tools/e2e/tests/e2e/security/listed_views.rs`. Without the fix
  the error quoted the hidden row.
- **Cost:** such a user's conditions no longer narrow what the view reads, so a lookup by key through it scans its tables.
