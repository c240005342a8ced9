# Each new label kept a copy of its whole enum, for ever

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** An enum of 3,000 labels gained more, one at a time. Each cost the replica and the decoder about 300
  kB, and both passed their budgets.
- **Cause:** An `EnumType` held all its labels, and `crates/types/src/intern.rs` keeps every version that a node has
  seen.
- **Fix:** Versions share their labels, in stretches of about sixteen (`crates/types/src/labels.rs`).
- **Test:** `a_replica_fits_while_a_large_enum_gains_labels` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`.
- **Cost:** none in any format. A version is still kept until the node restarts, as that of any type is, and takes about 2 kB.

| New labels in an enum of 3,000; peak in MiB | 150 | 600 |
|---|---|---|
| Replica, with 128MB and 32MB | 71 | 72 |
| Decoder, with 256MB | 59 | 60 |
