# What a waiting session took from its client could fill the disk for everybody

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** On a primary with a little more free than its `--reserve`, a COPY waited for a lock. Within seconds all other
  sessions' writes were refused with `53100`.
- **Cause:** [The files for such input](printed-url-drops-a-waiting-copy.md) could take a quarter of all that was free, the reserve included.
- **Fix:** They may take a quarter of what is free beyond the reserve.
- **Test:** `what_clients_send_ahead_leaves_the_reserve_alone` in `crates/context/src/memory/backlog.rs`.
- **Cost:** On a disk that is nearly full, a waiting session's window closes sooner.
