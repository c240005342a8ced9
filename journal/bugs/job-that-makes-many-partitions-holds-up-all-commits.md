# With `pgoutput`, a job that made and loaded many partitions held up all commits

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test.
- **How it showed:** An open job made 1,095 partitions, and put 30 rows in each. A commit to another table had not shown after 100 s.
- **Cause:** At a job's first row of an unknown table, the stream stood still for two fresh readings of the catalog. Those are 20 to 250 ms apart in a large one.
- **Fix:** One reading follows all the messages that are in hand, so it answers for each of their tables. Batches grow while the stream waits.
- **Test:** `a_job_that_makes_and_loads_partitions_costs_no_reading_of_the_catalog_for_each` in `tools/e2e/tests/e2e/postgres_source/stale_senders.rs`.
- **Cost:** none.
