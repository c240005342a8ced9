# Fuzzing without a second build

- **Topic:** Testing

**Problem.** cargo-fuzz puts its coverage flags in `RUSTFLAGS`, so it would compile RocksDB and DataFusion again, and
nearly every parser sits in a crate that depends on one of them.

**Choice.** The same libFuzzer and coverage flags, given only to our own crates through `RUSTC_WORKSPACE_WRAPPER`
(`scripts/fuzz`). With the usual build in place, that took 45 to 57 s. The price: DataFusion, sqlparser and pgwire give no
coverage to steer by. libFuzzer's limit on allocation needs a sanitizer, so a capped allocator (512 MB) stands in.

**Checksums would stop a fuzzer at the door.** Under `--cfg fuzzing` every CRC is zero. The short run in `make test`
keeps them, and holds that no damaged frame gets past them.

**SQL goes through a real session**, on sockets and a disk in memory, so that what parses is also planned and run, and
the crate need show none of its insides. That costs a thread for each input, and makes these targets the weakest.

Ten minutes of each, at idle priority on a machine whose load was about 100:

| Target | Executions | Target | Executions |
|---|---|---|---|
| `frame` | 7,672,040 | `peer` | 2,653,057 |
| `row` | 8,452,621 | `wire` | 131,107 |
| `segment` | 2,379,995 | `value` | 111,263 |
| `spool` | 2,194,737 | `copy` | 96,809 |
| `control` | 2,900,830 | `sql` | 121,753 |

Those runs found nothing. Earlier ones found two panics, both from a subtraction: a checkpoint with a commit at LSN 0,
within 30 s, and a spool's index whose places ran backwards, after 1.7 million inputs. Each needs a right checksum on
wrong bytes, so neither was likely from a disk. Both are fixed, and have tests.

**Not fuzzed.** RocksDB's files and the store's own rows; what the decoder and the applier do with well-formed records
in an impossible order.
