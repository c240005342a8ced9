# After a failover behind a proxy, the decoder does not log in for minutes

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of failovers.
- **How it showed:** The URL named a TCP proxy, with `sslmode=disable`. The primary froze, and after 60 s the proxy sent new connections to the promoted standby, leaving the old ones open. No login came in the next 200 s, and replicas went stale.
- **Cause:** The fix for [abandoned logins](abandoned-logins-take-all-the-sources-connections.md) doubled the pause for each socket that still waited, though many had begun side by side. A login that succeeded did not end the pauses, and a session needs several.
- **Fix:** A pause is at most as long as logins had been hanging when it began, or 15 s if that is more (`net/sql_client/abandoned.rs`). A login that gets into the database forgets those abandoned there. One that is refused, or is for physical replication, does not, since either can happen while `pg_class` is locked.
- **Test:** `logins_abandoned_together_cost_one_short_pause` and `abandoned_logins_are_forgotten_only_where_one_got_in`, in that file.
- **Cost:** The first login to the new server may still come as much later as the old one had hung. If a proxy spreads logins over a locked server and a sound one, they can pile up on the locked one.
