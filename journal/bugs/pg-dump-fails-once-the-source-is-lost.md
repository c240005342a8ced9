# `pg_dump` of a replica or a kept copy fails once the source is lost, if there is a sequence

**Open.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the promises.
- **How it showed:** The source crashed amid inserts. `pg_dump` waited a minute, and exited 1: "the source's sequences have not been read since this snapshot".
- **Cause:** A sequence's value must be read after the snapshot, and a stream that stops ends beyond its last reading.
- **What a fix needs:** Values that travel with the commits, as the physical WAL's records of sequences could give. Answering from the last reading was rejected: the dump would load, and then give out keys twice. Meanwhile `\copy` saves each table.
- **Test:** `a_sequence_can_be_dumped_once_the_source_is_lost` in `postgres_source/kept_copies/last_copies.rs`, which is expected to fail.
- **Cost:** None.
