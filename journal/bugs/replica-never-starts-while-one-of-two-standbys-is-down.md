# A replica started late while one of two standbys was down

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of the fixes.
- **How it showed:** The URL named two standbys and no primary. With the one that was not followed down, a replica answered 13 to 30 s after its start, at the primary's next WAL.
- **Cause:** A replica that starts waits for the primary if the URL names it, and a silent host was taken for that.
- **Fix:** A silent host counts as what it was when it last answered. One that has never answered this decoder may still be the primary, so the replica then waits as before.
- **Test:** `standbys::freshness::a_replica_starts_while_one_of_two_standbys_is_down`.
- **Cost:** None.
