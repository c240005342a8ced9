# An emptied decoder that finds no slot begins a new stream, and every node gives up its own

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** `make upheaval SCHEDULE=histories SEED=1799154293` gave up "waiting for the replicas to follow". The slot had been dropped. One
  decoder emptied its stream to fetch it again, just as the other was restarted. The first began a new stream, the second gave up its own for that,
  and both replicas lost their stores. They refused queries until the copy, which waited for the schedule's open job, which waited for them.
- **Cause:** `catch_up` in `crates/postgres/src/node/takeover.rs` took "no stream and no slot" for a first start, and did not wait for a silent partner.
  With a slot it did.
- **Fix:** A directory that has had a stream still has its protections, so it is no first start. It makes way for a silent partner, slot or no slot.
  A decoder that copies because it has lost its stream now logs that.
- **Test:** `an_emptied_decoder_that_finds_no_slot_waits_for_its_partners_stream` in `tools/e2e/tests/e2e/postgres_source/takeover.rs`.
  Without the fix the decoder with the stream refilled itself, and the replica took an empty base backup.
- **Cost:** If the partner is gone for good, the copy begins 30 s later. Replicas hear nothing meanwhile, so after a restore they show its lost commits that
  much longer, as they already did if the slot was there.
- **Not changed:** A decoder still empties its stream before it has its partner's. If that partner then loses its disk or stays away, or if a decoder with a wholly
  new disk finds neither slot nor partner, all tables are copied and replicas start from nothing.
