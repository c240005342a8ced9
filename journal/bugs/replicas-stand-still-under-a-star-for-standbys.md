# Replicas stand still while `synchronous_standby_names` matches the decoder

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** List the real standbys by name.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** With `*` or `freshet` there, the decoder hangs up and says why.
- **Cause:** A sender moves its slot by reporting a flush, and [that report would release commits](sync-standby-star-hangs-the-source.md) which no real standby has.
- **What a fix needs:** To stream without the slot, never report a flush, and move the slot with `pg_replication_slot_advance`. That works only for the physical WAL, and changes how two decoders exclude each other. It has not been built.
- **Test:** `what_the_source_pays::replicas_go_on_while_any_standby_may_be_synchronous` is expected to fail.
- **Cost:** None so far.
