# A leader whose entries reached nobody went on leading, and no write ever committed

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The leader's packets of over 1,200 bytes were dropped, as with a wrong MTU. After one row of 20 kB no write committed, and
  a minute later there had been no election. It came with [another fix](wide-row-deposes-the-leader.md); before that, the next leader took a second.
- **Cause:** Heartbeats have a connection of their own, and were still answered.
- **Fix:** A leader steps down, and lets the others stand first, if nothing has committed for five election timeouts and meanwhile its connections for
  entries have failed to so many voters that the rest are no quorum. Entries that are only slow, and followers whose disks are full, do not count.
- **Test:** `crates/consensus/scripts/lost_entries`. With real processes and that filter, another voter led after 11 s.
- **Cost:** Such a failover takes about ten seconds, since that is when a silent connection is given up. A connection that breaks while a wide row
  is on a thin link may now cost an election.
