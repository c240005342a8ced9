# Two half-sent messages hold up every long statement on a node

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Two sessions each sent only the header of a message of 30 MB. Another's INSERT of 100 kB got no
  answer, and `statement_timeout` does not end it.
- **Cause:** A message's memory is claimed at its header, no timeout covers the rest, and the queue is strictly in turn.
- **Fix:** A long message keeps its memory for a second while it arrives. If it has not all come by then, or if the memory is not free at
  once, it is gathered in a file, and queues only when it is whole. No connection is ended.
- **Test:** `clients_that_freeze_within_a_long_message_do_not_stop_other_long_messages` in `tools/e2e/tests/e2e/waiting.rs`,
  which hung without the fix. Also `a_long_message_may_pause_anywhere` in `crates/server/tests/sql/waiting.rs`.
- **Cost:** Such a message is written to `spill/` and read back. If those files have a quarter of the disk's room, it stays in memory
  with its claim.
