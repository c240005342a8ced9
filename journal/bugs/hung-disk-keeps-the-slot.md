# A decoder whose disk hung kept the slot from a healthy standby

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run test that froze the active decoder's file system.
- **How it showed:** No commit showed until the thaw, and the standby never took over.
- **Cause:** The session's thread never touches the log. It waited for the node's, and went on showing life.
- **Fix:** It ends the session once one group of frames has taken 20 s to store, if the standby has all that was stored before.
- **Test:** `a_decoder_whose_disk_hangs_makes_way_for_its_standby`, in `postgres_source/held_syncs.rs`.
