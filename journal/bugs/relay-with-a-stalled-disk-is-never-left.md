# A relay whose disk stalls holds up its followers

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test of a whole night, on separate machines.
- **How it showed:** A lead's virtual disk took up to 2.5 s for a write. Its three followers lagged with it by up to 5 s, for 12 s, while both decoders were within 0.1 s.
- **Cause:** A relay syncs nothing before it passes a commit on, but it does write it, and the system makes a write wait while the disk stalls. The relay still reported that it took in all
  that it was sent. Its followers took that to mean that no other upstream could do better, and stayed for as long as any commit trickled through.
- **Fix:** A relay [that spends most of its time in those writes](../../crates/stream/src/log_writes.rs) no longer says so. It is then left as a decoder is, once it is 0.5 s behind another upstream.
- **Test:** `a_replica_leaves_a_relay_whose_disk_lets_commits_only_trickle`, in `cascading.rs`.
