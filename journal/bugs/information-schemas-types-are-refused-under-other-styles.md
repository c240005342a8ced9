# Columns of the information schema's types are refused under `bytea_output = escape` or ISO intervals

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** Such a column, or one of a system view's row type, is `0A000`. It used to be shown.
- **Cause:** It is a cost of [following single-user mode's types](column-added-to-a-single-user-table-never-arrives.md). A replica takes any opaque type from oid 12000 on for a user's, which may hold a `bytea` or an interval.
- **Fix:** A type of `information_schema` with an oid below 16384 is shown, since none holds a `bytea` or an interval. The row type of a view
  of `pg_catalog` stays refused, and rightly: `pg_timezone_names` has an interval, which used to be shown in the wrong style. So did the `bytea`
  in a row of `pg_largeobject` or `pg_trigger`, and those are now refused too.
- **Test:** `single_user::a_type_of_the_information_schema_is_not_taken_for_one_of_its_types`.
- **Cost:** None.
