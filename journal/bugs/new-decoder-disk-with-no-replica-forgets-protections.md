# A decoder on a new disk sends what was kept off, if no replica tells it in time

**Fixed.**

- **Kind:** Security
- **How it showed:** With `--exclude-columns users.password`, `users` was renamed, and its passwords stayed off. The replica
  was stopped, and the decoder started on an empty disk. After 10 s it copied them, and the replica later took that copy.
- **Cause:** Only the replicas could tell [such a decoder](lost-decoder-disk-forgets-a-kept-off-column.md) that anything was kept off.
- **Fix:** The source shows it too (`source/traces.rs`): our publication's comment has a digest of the flags, and a physical slot is named
  `freshet_sel_5` in place of `freshet_wal_5`. A decoder with a new or old disk that finds this waits until a replica says what was kept off, or
  a person runs `source remove`. It needs neither if the digest is of its own flags, and they name no column.
  A replica first applies what it holds, since after a restart its store is behind.
  Where the source has no trace left, nothing can tell this from a first start. That takes the loss of the slot as well, with `--read wal` or `--publication`.
  Nor is there one for a decoder that changes from `--publication` to `--read wal` just then, since its old slot may be anybody's.
- **Test:** `a_column_that_was_kept_off_stays_off_when_the_decoder_loses_its_disk_while_the_replica_is_down` in
  `tools/e2e/tests/e2e/postgres_source/later_changes.rs`, and `with_every_disk_new_a_forgotten_flag_…` in `protections.rs` beside it.
  Without the fix the replica had the passwords in the first, and the decoder started in the second.
- **Cost:** Such a cluster, with every directory emptied, no longer starts by itself. The physical slot is renamed when the first such flag
  is given or the last lifted, and is made anew on standbys. A first start with `--publication` waits 1.5 s for replicas.
