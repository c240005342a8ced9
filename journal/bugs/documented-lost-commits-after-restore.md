# After a restore of the source, replicas showed lost commits until a decoder connected

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Lower `--max-source-silence` from five minutes, or keep the restored source closed to clients for as long.
- **How it showed:** The source was put back to a backup while the decoder was down. The replica went on showing a row that the source had lost.
- **Cause:** A replica that hears nothing cannot tell a restore from a pause.
- **What a fix needs:** There is none while replicas answer without their decoder, as guarantee 6 promises. Take two runs in which the decoder dies
  at the same moment. In one the source is then restored, and in the other it is not. The replica has the same disk and gets the same messages in
  both, which is none, so it does the same in both. To refuse in the first it must refuse in the second. A lease would not do: the source can be
  restored within any lease, since PostgreSQL waits for nobody. Nor would a connection of each replica's own to the source, which can be cut too.
  What is left is to ask before each statement, which `max_staleness` lets a session choose.
- **What was mended:** The time now ends when a decoder reaches the source, [whatever has become of the slot](restored-source-lost-commits-still-shown.md),
  [if the server is unfit](unfit-new-primary-leaves-lost-commits-shown.md), [if no frame can be sent](restore-far-back-never-reaches-replicas.md),
  [if a peer is silent](withdrawal-waits-for-silent-peers.md), [if the stream is new](outdated-store-shows-lost-commits-for-seconds.md), and [if a disk is full](full-disk-hides-a-restore.md).
  So it does if the decoder has lost its stream, and [waits for its partner](emptied-decoder-leaves-lost-commits-shown.md) or [for a source that is unfit](emptied-decoder-and-unfit-source-hide-a-restore.md).
- **Waits:** `WAIT FOR LSN` [no longer passes](wait-passes-on-a-lost-history.md) meanwhile.
- **The bound:** A replica now refuses once nobody has [vouched](../236-a-bound-on-silence.md) for the source for five minutes. Within that time the bug stays.
- **Test:** `lost_commits_are_withdrawn_while_the_decoder_is_down` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`, marked as
  expected to fail. The lost row still showed 3 s after the restore.
- **Cost:** Replicas refuse after five minutes without a decoder or the source, unless a flag or the session lifts the bound.
