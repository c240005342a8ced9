# Replicas stopped answering if the source lost the slot and restarted, though it had lost no commit

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The decoder was stopped while commits flowed. The slot was dropped and the source restarted, before the fresh copy or during
  it. Replicas refused every table until the copy was whole, where they should have grown stale.
- **Cause:** It came with [the proof of the source's history](restored-source-lost-commits-still-shown.md). With no slot and a restart, the only
  proof was a landmark from a pause in the commits.
- **Fix:** The [last commit in the WAL](promotion-hides-a-restore.md) is a proof too. And a session that has proved the history leaves a
  landmark before it begins a copy.
- **Test:** `so_they_do_if_commits_were_flowing` and `and_if_the_source_restarts_before_the_copy_is_whole` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix the replica refused in both.
- **Cost:** One landmark for each copy. If the slot, the running server and that WAL are all gone before a decoder connects, nothing tells it
  from a restore, and replicas still refuse.
