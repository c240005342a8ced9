# An upgrade from 0.1.0 changed a view's meaning

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A view gave `(1, newest)` under 0.1.0, and `(1, oldest)` afterwards.
- **Cause:** A view is stored as text. A subquery with UNION had gained its column's name, which captured `ORDER BY id`.
- **Fix:** A view that comes from format 7 is marked, and its columns get their names of that time as aliases. Those are all the names that have changed since.
- **Test:** `a_view_of_format_7_still_orders_by_its_tables_column` in `sql/src/system/old_views.rs`.
- **Cost:** One field in such a view's catalog row.
