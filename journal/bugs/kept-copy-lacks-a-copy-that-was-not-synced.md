# A kept copy lacked a table whose copy the replica had shown, and not yet synced

**Fixed.**

- **Kind:** Lost data
- **Found by:** one failure of `so_is_a_table_whose_copy_had_ended_just_before_the_crash` in a whole run.
- **How it showed:** A replica was killed 0.6 s after a copy of a table had ended, and the source was restored. The only kept copy was from before that table's copy, and `--salvage` of it never became ready.
- **Cause:** A start took in only the synced chunks of a spool. So the applier passed the copy's commit, to make it once the rest had been fetched again, and came to the source's loss first. Apart from that, a salvaged replica called itself not ready while any copy lacked rows, which none would ever bring.
- **Fix:** A start takes in the whole chunks of each committed transaction, and writes them again so that the next sync covers them. A salvaged replica waits for no copy. Waiting for every copy that the commit log has was rejected: behind a thin link that keeps all tables down for hours. A power cut can still take the replica's last half second, as it does of any commit.
- **Test:** `so_it_is_if_the_rows_of_that_copy_had_not_been_synced` and `a_salvaged_replica_is_ready_though_one_tables_rows_had_yet_to_come` in `postgres_source/kept_copies/last_copies.rs`.
