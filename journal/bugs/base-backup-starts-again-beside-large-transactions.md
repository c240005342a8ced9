# A replica stopped its lanes during a base backup, and so could need another

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** While it copied a base backup, a replica of 128MB took in 10,657 large transactions and no more, with 65 MB resident of its 160. Its decoder need keep the rest only for
  a minute, and only so many. So [the copy could start again for ever](replica-copies-its-store-for-ever.md).
- **Cause:** [Another fix](lagging-replica-lists-every-spool.md) gave the spools that wait an eighth of `--memory`, at all times.
- **Fix:** During a copy they have half, since the new store is not yet open. Afterwards the limit comes down with the backlog, as that on bytes does (`crates/replica/src/node.rs`).
- **Test:** `during_a_base_backup_the_lanes_take_in_more_large_transactions_but_not_any_number`, in the same file. With real processes and a slowed copy, the replica now took in
  all of 20,000. The second copy itself was never seen: the slowed copy ended, or broke, before the decoder gave anything up.
- **Cost:** Memory: the peak was 81 MB of 160 after 20,000 such transactions. It was not measured at the new limit, nor beside an old store that still answers.
  That left a limit of about 40,000 large transactions during one copy under `--memory 128MB`, which [has been lifted](base-backup-starts-again-beyond-what-memory-lists.md).
