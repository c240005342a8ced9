# After a `REINDEX`, a small table's count holds up queries of other tables too

**Open.**

- **Kind:** Memory and delay
- **Found by:** timing reads by key beside `REINDEX TABLE CONCURRENTLY` of a healthy table that takes inserts.
- **How it showed:** The table had random keys, and a third of its rows had just been updated. With 700,000 rows its slowest read took 145 ms, and with 900,000 rows 283 ms.
  Some failed with `57014` under a `statement_timeout` of 100 ms. Reads of another table took up to 120 and 124 ms. Before the `REINDEX` all took at most 13 ms, and so they did after it on
  `794afb5a`, with 700,000 rows. Each figure is of one run, with 16 clients on 8 loaded cores. With 1.5 million such rows, or 3 million in order, nothing showed.
- **Cause:** By reading, `Snapshot::count_if_due` counts a `Suspect` table on the query's own thread, with no look at its deadline. The table's other readers block their threads on `reader_turn`.
- **What a fix needs:** To have readers await the counter's task, without holding a thread. See [the design](../460-rows-must-add-up.md).
- **Test:** `delays::a_recount_holds_up_no_reader_of_another_table` is expected to fail sometimes.
- **Cost:** None so far.
