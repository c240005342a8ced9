# `idle_replication_slot_timeout` ruined our slot on a standby for good

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the core. `idle_session_timeout` was suspected, but each login turns that off.
- **How it showed:** On PostgreSQL 18 the standby's slot was invalidated, and stayed so. The next failover cost a copy of all tables.
- **Cause:** The slot was used only when it could move, so not beside an idle primary or an old transaction. And it was made again only if it had lost its place, which this kind of invalidation leaves.
- **Fix:** It is advanced every second, if only to where it is, and is made again whatever has invalidated it.
- **Test:** `a_standbys_slot_is_used_while_the_primary_is_idle_and_is_made_again_if_it_has_timed_out` in `postgres_source/standbys/slots.rs`.
- **Cost:** None.
