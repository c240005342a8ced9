# A session with a cursor `WITH HOLD` on wide rows waits for itself

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** After one FETCH, the same session's SELECT by key got no answer.
- **Cause:** A suspended cursor keeps its claim for wide rows. Only a statement that is in a transaction, or writes, may
  borrow or time out.
- **Fix:** The claim of a query that waits for its client, or is suspended, is [parked](long-statements-of-jobs-stop-other-writers.md)
  when another wants the memory. If there is no room for that, a session with a held cursor borrows, or gets `53200` after 10 s, as
  one in a transaction does.
- **Test:** `a_session_with_a_held_cursor_on_wide_rows_can_look_a_row_up`, `an_idle_cursor_on_wide_rows_does_not_stop_other_sessions` and
  `a_session_whose_cursors_have_all_the_memory_does_not_wait_for_itself` in `tools/e2e/tests/e2e/waiting.rs`. Without the fix all hung.
- **Cost:** Parked claims take up to 3/8 of the reports' memory.
