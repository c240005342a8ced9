# A primary that died in silence made replicas show commits that its standby lacked

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The standby was 0.17 s behind when the primary's machine died. Five seconds later the replica showed 20 commits that the failover then lost, and all tables were copied.
- **Cause:** A standby that owed something for five seconds was given up, whether or not the primary lived. A dead machine sends nothing, so the standby was always blamed.
- **Fix:** A standby is given up only once the primary has answered a question from after the deadline. See [the ordinary failover](../450-the-ordinary-failover.md).
- **Test:** `what_a_late_standby_lacks_never_shows_once_the_primary_has_gone_silent` in `postgres_source/standbys/deaths.rs`.
- **Cost:** While the primary is silent, the last commits stay held, even if it comes back.
