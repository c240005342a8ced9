# A slot has no cap while no decoder runs

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Set `max_slot_wal_keep_size` on the source.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** With the decoder down, its slot keeps more WAL than `--max-source-wal`. So does one that a decoder cannot prove its own, after [a change of front end](change-of-front-end-leaves-our-slot.md) or [an upgrade](upgrade-carries-a-nameless-slot-past-the-cap.md).
- **Cause:** Only a running decoder enforces that flag.
- **What a fix needs:** There is none within Freshet, which runs no code on the source. PostgreSQL's only cap is `max_slot_wal_keep_size`. That takes a superuser, and binds the standbys' slots too, so it is the operator's to set. A temporary slot would make each reconnect cost a copy of all tables.
- **Test:** `what_the_source_pays::the_slot_keeps_no_more_than_its_cap_while_the_decoder_is_down` is expected to fail.
- **Cost:** None so far.
