# Jobs that wrote many tables took the decoder over its budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** 300 open jobs each wrote a row to each of 5,000 partitions. The decoder took 317 MiB of 256 MB.
- **Cause:** A job's ledger and its tables' totals took about 120 bytes for each table, which nothing counted or spilled.
- **Fix:** Both are weighed and spilled, and come back at the commit. The same load takes 157 MiB. Only the set of a job's tables stays in memory, at about eight bytes each.
- **Test:** `ledger::tests::so_it_does_when_the_ledger_has_been_spilled`, `tally::tests::the_totals_of_many_tables_are_parked_and_take_no_more_room_for_being_written_again`, and `wal::many_jobs::the_least_decoder_parks_and_resumes_what_jobs_know_of_their_tables`.
- **Cost:** The commit of such a job reads them back.
