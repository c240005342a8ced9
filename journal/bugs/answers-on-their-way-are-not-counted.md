# The batches of an answer that is on its way were outside the budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 40 clients asked for a report over rows of 1 kB, and did not read it. A primary and a replica, each with 256 MB, held 658 and 693.
  Four cursors on a join of rows of 6 kB took that primary to 424 MB.
- **Cause:** A report has several batches between its operators and its client, some 16 MB for such rows, and a scan has a page and a batch. No pool counted
  them. A report gave up its place among the running ones with its first row, so any number could hold that much.
- **Fix:** Every answer of more than 16 kB, and every report, is counted before it waits for a client or a cursor (`sql/src/plan/answer.rs`). One that finds no room does not
  wait: it keeps its place, and what its client does not take within 200 ms goes to a file, until the statement ends or room turns up. Only a few scans do that at once. To make it wait or fail would have let
  a few idle clients stop all reports.
- **Test:** `clients_that_stop_reading_their_reports_fit` and `clients_that_stop_reading_a_range_of_keys_fit` in `tools/e2e/tests/e2e/waiting.rs`.
  Both went over the budget without the fix.
  The files at first had no bound on their number, so one session's cursors could use up a low limit on open files:
  `cursors_that_wait_on_disk_leave_a_replica_files_to_open` in `poor_machines.rs`.
- **Cost:** Under such a crowd, answers take disk: up to 16 times the reports' memory, and then `53200`. Other reports wait while one runs into its file.
  The counts are estimates, from the rows that have come out.
- **Attack:** [Steady readers were refused, and short scans kept waiting](readers-of-long-tables-are-refused.md). [An error in reading a file back could end the node](unread-piece-of-an-answer-ends-the-node.md).
  [Computed rows were still outside the budget](reports-that-lengthen-rows-exceed-memory.md). No row was lost, repeated or out of order.
