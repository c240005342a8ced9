# With one host in the URL, a wait that spanned a reconnection took a second more

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** timing a wait just after a restart of the source.
- **How it showed:** It took 1.18 s in both of two restarts, although the stream was back much sooner. On `794afb5a` it took 0.3 s.
- **Cause:** The wait asked for a look while no session watched. The next watch subscribed after that, and so first looked when `MOVE_WATCH_PERIOD` was over.
- **Fix:** A watch looks as soon as it begins. The wait then took under 0.9 s in four of four runs, on a machine with a load of over 90.
- **Test:** `a_watch_logs_in_as_soon_as_it_begins`, in `crates/postgres/src/connection/promotions.rs`, on a clock that stands still. It replaces a test that went by the real clock.
- **Cost:** One more login for each session.
