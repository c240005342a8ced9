# One session's prepared statements refuse every login

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A session prepared statements until it was refused. The next login got `53300`, so nobody could log
  in to end it.
- **Cause:** Connections and prepared statements have one limit, of which one session may take all.
- **Fix:** Of the 20/32 of the reports' memory that sessions have, named statements and portals may fill 16. Three more are for
  statements that are running, and for the short ones of sessions that keep fewer than 100. The last is for connections alone.
- **Test:** `one_sessions_prepared_statements_leave_room_for_a_login` in `tools/e2e/tests/e2e/waiting.rs`, which failed
  without the fix.
- **Cost:** A node keeps a fifth fewer prepared statements before it answers `53200`.
