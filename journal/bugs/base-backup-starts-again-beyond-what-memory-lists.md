# Beside tens of thousands of large transactions, a base backup still began again

**Fixed.** It is what [the first fix](base-backup-starts-again-beside-large-transactions.md) had left as a limit.

- **Kind:** Crashes and hangs
- **How it showed:** A replica of 128MB copied a store over a slow link for four minutes, while 64,000 large transactions committed. Then its decoder no longer went back far enough, and it copied again.
  Under a lasting load no copy would do.
- **Cause:** Two. The lanes stopped once the spools that wait had half of `--memory`, at about 40,000. And from about 18,000 the bulk lane fell behind, at 70 chunks a second on a busy machine,
  since it looked at every waiting spool before each message, to ask for room.
- **Fix:** A lane that has no room in memory during a copy reads on, and [puts the frames aside](../../crates/stream/src/lanes/aside.rs) in a file with no name, as far as the disk allows. It takes them from there in order,
  as the store catches up. The bulk lane spends at most an eighth of its time on asking for room.
- **Test:** `a_base_backup_outlasts_more_large_transactions_than_can_be_listed` in `crates/replica/src/node.rs`, which has real lanes on a simulated network. No test holds the lane's speed.
  With real processes the story above now takes one copy, and the replica's peak is 143 MB of 160.
- **Cost:** What is put aside is written twice, and is not relayed meanwhile. It goes with its lane: a replica that loses the link or changes upstream before it has caught up may need another copy, as any that is so far behind.
  The bulk lane can pass its limits by what arrives between two questions, for at most a quarter of a second. No format has changed.
