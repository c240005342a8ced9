# A decoder that loses its disk and its slot, while every replica is away, goes by its flags alone

**Open.**

- **Kind:** Security
- **Workaround:** Keep every exclusion in the decoder's flags.
- **Found by:** reading the manual and the journal against the promises.
- **How it showed:** With flags that lack an earlier exclusion, it copies that table. So can one on an old disk whose slot has been dropped at its cap.
- **Cause:** Nothing is left to tell this start from a first one.
- **What a fix needs:** A mark that outlasts the slot. With the physical WAL the decoder writes nothing else on the source, and may lack the right to. Keep exclusions in the decoder's configuration.
- **Mended so far:** A lone decoder that has begun so asks each replica of an earlier stream before it serves it, and discards its own stream if that keeps less off. The rows still reach its disk meanwhile, and empty replicas. It does not ask once it has been restarted.
- **Test:** `lasting_exclusions::an_exclusion_outlasts_the_disk_and_the_slot_while_every_replica_is_away` is expected to fail. `a_replica_that_comes_back_stops_a_decoder_that_has_forgotten_an_exclusion` has the mended part.
- **Cost:** None so far.
