# `COPY` loaded malformed input, and a line of CSV ended it in silence

**Fixed.**

- **Kind:** Lost data
- **How it showed:** In text, `a\.b` was stored as `a.b`, which PostgreSQL refuses, and `\N\` at the end of the data as `N\`, where PostgreSQL stores NULL.
  In CSV, all rows after a line `\.` were dropped, and the statement succeeded. PostgreSQL 15 does that too, but 18 takes the line for a value.
- **Cause:** `\.` was an escape like any other, a lone backslash a letter, and the end marker the same in both formats.
- **Fix:** All three are `22P04`. In CSV the marker may still be the last line, since psql before 18 sends it. With no line ending it is a value, as in both versions.
- **Test:** `a_stray_end_marker_or_backslash_changes_no_value_and_drops_no_row` in `crates/server/src/copy/tests.rs`. Each form was seen on a node without the fix.
- **Cost:** Such input is refused. [Mixed line endings](copy-accepts-mixed-line-endings.md) came later.
