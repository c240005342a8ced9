# A side connection that dropped ended the stream, and a proxy's timeout restarted the first copy for ever

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Behind a proxy that closed connections after 20 s of silence, the first new table cost a new sender. A first copy that took 30 s never ended.
- **Cause:** Connections for rare work were silent, and so was the one that had exported the copy's snapshot. An error on any of them ended the session.
- **Fix:** [A resting connection sends `Sync`, and a lost one is opened again](../226-side-connections.md).
- **Test:** `tools/e2e/tests/e2e/postgres_source/side_connections.rs`.
- **Cost:** Ten bytes or so a second on each resting connection. A source that has gone is given up 0.4 s later, and one that is silent 12 s later.
