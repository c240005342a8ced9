# The slot moved to a bookmark that the standby decoder did not have yet

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** A takeover dropped a job of 14 GB, and its commit had all tables copied, which took 320 s. The slot held 100 MB of its 5 GB.
- **Cause:** The slot followed a job's last bookmark but one, on the guess that every disk had it by then. And bookmarks were sought only within 512 MB of the commit log's end.
- **Fix:** Followers say how far they have synced the open jobs' spools, and the slot waits for that up to two thirds of its cap. A bookmark is sought from its own spool's end. One that a rollback voids is replaced at once.
- **Test:** `wal::outrunning::while_the_cap_leaves_room_the_slot_waits_for_a_follower_that_lacks_a_jobs_rows` and `a_bookmark_that_a_rollback_voids_is_replaced_before_the_next_round`.
- **Cost:** Beside a slow follower, or a job with no bookmark, the slot holds a little over two thirds of its cap, where it held half.
