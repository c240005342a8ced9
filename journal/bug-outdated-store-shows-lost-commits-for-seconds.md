# After a restore and the loss of the decoder's stream, a replica shows lost commits for some seconds more

**Open.** No fix has been tried yet.

- **How it showed:** In reading the log of [another bug](bug-emptied-decoder-without-a-slot-begins-anew.md). The source is restored, and no decoder has its
  stream. One connects and begins a new stream, beyond the old one's end.
  A replica that has heard that it needs a new base backup still answers with the lost commits.
- **Cause:** A new stream has no lineage, so nothing is withdrawn: replicas are only told that they are too far behind. An outdated store then answers until
  its successor is whole, or until it has gone 3 s without proof (`UNPROVEN_MAX` in `crates/replica/src/stopgap.rs`), and those 3 s are granted unasked. Each step of a
  cascade hears about a second later. The empty store that follows answers nothing until the copy is whole.
- **A fix** would have a decoder tell "I have never had your stream" from "my log no longer goes back that far", and replicas pass that on.
- **Test:** `a_replica_that_must_fill_itself_from_a_new_stream_shows_no_lost_commit` in `crates/freshet/tests/e2e/postgres_source/lost_in_restores.rs`, which is
  expected to fail.
