# After a restore from a dump, replicas showed the lost commits and nobody could save them

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the promises.
- **How it showed:** The source was restored at its address into a new `initdb`. The replica stayed ready and kept no copy. Once restarted it answered nobody, `--salvage` refused its directory, and the decoder advised emptying it.
- **Cause:** Another server, or one of a replaced timeline, counted as no evidence. `--salvage` demanded a kept copy.
- **Fix:** `--salvage` reads a stopped replica's directory too, and the decoder's advice says so. A decoder that has followed the source at its only address, and then meets one stranger there for five seconds, withdraws the stream. One that has restarted since does not, as its settings may be mistyped; [the bound on silence](documented-lost-commits-after-restore.md) then applies.
- **Test:** `a_store_is_kept_once_another_server_has_taken_the_sources_address` and the next, in `postgres_source/kept_copies/last_copies.rs`.
- **Cost:** After `pg_upgrade` in place, replicas refuse after five seconds and not five minutes.
