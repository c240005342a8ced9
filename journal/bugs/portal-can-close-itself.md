# A portal that runs `CLOSE` of its own name succeeds

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the fixes of portals. Before them the answer was `34000`, which was wrong too.
- **How it showed:** `CLOSE p` is bound to the portal `p`, and executed. The source gives `24000`, and a replica `CLOSE CURSOR`.
- **Cause:** By reading, `close_cursor` does not ask whether the portal is running.
- **What a fix needs:** That check. It has not been tried.
- **Test:** `a_portal_cannot_close_itself`, which is expected to fail.
- **Cost:** None, since nothing has changed.
