# An archiver of the WAL under another name stalled commits again and again

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of [the wait for unnamed standbys](../722-standbys-that-the-url-does-not-name.md), before its release.
- **How it showed:** Beside `pg_receivewal` with a slot and a name of its own, commits stood still for five seconds at a time.
- **Cause:** A sender that stood within a file was taken for a standby's. But that tool also flushes whenever a keepalive asks for a reply.
- **Fix:** A sender is awaited at once only if its replay, its feedback or its name shows it to be a standby's. Any other must first move twice within 1.5 s.
- **Test:** `any_other_sender_is_awaited_once_it_has_moved_twice_in_quick_succession` in `walsender/unnamed_standbys.rs`.
- **Cost:** To an ordinary user, a standby with a name of its own that sends no feedback is awaited only once the source has been written in two seconds running.
