# A replica stopped its lanes during a base backup, and so could need another

**Fixed.**

- **How it showed:** While it copied a base backup, a replica of 128MB took in 10,657 large transactions and no more, with 65 MB resident of its 160. Its decoder need keep the rest only for
  a minute, and only so many. So [the copy could start again for ever](bug-replica-copies-its-store-for-ever.md).
- **Cause:** [Another fix](bug-lagging-replica-lists-every-spool.md) gave the spools that wait an eighth of `--memory`, at all times.
- **Fix:** During a copy they have half, since the new store is not yet open. Afterwards the limit comes down with the backlog, as that on bytes does (`crates/replica/src/node.rs`).
- **Test:** `one_base_backup_is_enough_beside_many_large_transactions` in `crates/freshet/tests/e2e/catching_up.rs`.
- **Cost:** Memory: the peak was 81 MB of 160 after 20,000 such transactions. It was not measured at the new limit, nor beside an old store that still answers.
  **There still is a limit,** as there is for the disk: about 40,000 large transactions during one copy under `--memory 128MB`, and 160,000 under 512MB, fewer if each has many chunks.
  Beyond that and what the upstream keeps, the replica starts again, and needs more `--memory`. Only a table of spools that is on disk would lift it.
