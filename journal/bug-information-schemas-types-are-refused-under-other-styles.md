# Columns of the information schema's types are refused under `bytea_output = escape` or ISO intervals

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** Such a column, or one of a system view's row type, is `0A000`. It used to be shown.
- **Cause:** It is a cost of [following single-user mode's types](bug-column-added-to-a-single-user-table-never-arrives.md). A replica takes any opaque type from oid 12000 on for a user's, which may hold a `bytea` or an interval.
- **What a fix needs:** To tell those by their schema too, in `format/opaque.rs`. It was found too late for that.
- **Test:** `single_user::a_type_of_the_information_schema_is_not_taken_for_one_of_its_types` is expected to fail.
- **Cost:** None so far.
