# A replica that starts may lack the commits of a standby that was promoted out of the decoder's reach

**Open.** It breaks [the sixth guarantee](../../docs/guarantees.md#6-no-node-goes-back-in-time).

- **Kind:** Wrong answers
- **Workaround:** Fence the old primary, or give decoders `--standby-patience forever`.
- **Found by:** a model-run review of the guarantees.
- **How it showed:** The URL named a primary and its standby. The standby was cut off from the decoder, was promoted, and took a write, while the old primary ran on. A replica then started, and answered without that write.
- **Cause:** A start [goes on though a host of the URL is silent](../720-one-check-for-every-position.md), or refuses the decoder.
- **What a fix needs:** A dead standby and one that was promoted behind a partition give the same silence, so no rule tells them apart. To refuse both keeps every replica that restarts down for as long as a standby's machine is. That was itself [a bug](replica-never-starts-while-one-of-two-standbys-is-down.md), and is what `--standby-patience forever` does.
- **Test:** `a_replica_that_starts_lacks_no_write_of_a_promoted_host_that_is_cut_off` in `postgres_source/standbys/successors.rs` is expected to fail.
