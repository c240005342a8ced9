# After a `REINDEX`, a small table's count holds up queries of other tables too

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** timing reads by key beside `REINDEX TABLE CONCURRENTLY` of a healthy table that takes inserts.
- **How it showed:** The table had random keys, and a third of its rows had just been updated. With 700,000 rows its slowest read took 145 ms, and with 900,000 rows 283 ms.
  Some failed with `57014` under a `statement_timeout` of 100 ms. Reads of another table took up to 120 and 124 ms. Before the `REINDEX` all took at most 13 ms, and so they did after it on
  `794afb5a`, with 700,000 rows. Each figure is of one run, with 16 clients on 8 loaded cores. With 1.5 million such rows, or 3 million in order, nothing showed.
- **Cause:** By reading, `Snapshot::count_if_due` counts a `Suspect` table on the query's own thread, with no look at its deadline. The table's other readers block their threads on `reader_turn`.
- **Fix:** A reader counts only a table of up to 1 MB. For any other it sleeps until the counter is done, and keeps its snapshot if it must. Small tables have a loop of their own there.
- **Test:** `balances::a_reader_leaves_any_other_to_the_counter_and_can_then_use_its_snapshot` of the store, and `repeated_keys::a_transaction_keeps_its_snapshot_while_it_waits_for_a_recount`. They replace one that went by the clock.
- **Cost:** The table's own readers still wait for its count, which keeps them from folded rows.
