# A literal default was read again by each session that inserts

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `DEFAULT '01/02/2024'` stored 2024-02-01 for a session with `DateStyle = 'ISO, DMY'`, where
  PostgreSQL stores 2024-01-02. `DEFAULT 'now'` moved.
- **Cause:** The default is kept as text, and bound in the inserting session's locale. Only literals with a zone were
  fixed when the table was made, and those by their text, so an equal string beside one was changed too.
- **Fix:** Each literal that the binder reads as a date or a time is spelled out before it is stored, as in [a
  view](view-text-is-not-what-was-given.md).
- **Test:** `a_literal_default_is_read_once_when_its_table_is_made` in `tools/e2e/tests/e2e/own_sql.rs`, and
  `tools/e2e/tests/sql/stored_text.slt`, which failed without the fix.
- **Cost:** The catalog shows such a literal in its ISO form, as PostgreSQL's does.
- **Attack:** Defaults with arrays of dates, sums, casts to text, quotes and `'today'` were tried under another `DateStyle`.
  None changed its meaning.
