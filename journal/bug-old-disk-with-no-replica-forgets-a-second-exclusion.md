# A decoder on an old disk forgets a later exclusion if every replica is away

**Open.**

- **Kind:** Security
- **Found by:** Reading, while [the same with a replica](bug-old-disk-forgets-a-second-exclusion.md) was mended.
- **How it showed:** A decoder is restored with the disk and the flags from before a second exclusion, beside an open transaction. No replica calls within ten seconds, and it goes on without that exclusion.
- **Cause:** With the physical WAL, the source shows only that something is kept off, and not what. The decoder cannot tell this start from any other.
- **What a fix needs:** A digest of the protections on the source, such as in the slot's name, which users' monitoring knows. Or else every restart must wait for a replica that has its data, without end.
- **Test:** `a_second_exclusion_outlasts_an_old_disk_while_every_replica_is_away` in `crates/freshet/tests/e2e/postgres_source/lasting_exclusions.rs` is expected to fail.
- **Cost:** None so far.
