# A restore of a replica without its checkpoint dropped commits in silence

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test.
- **How it showed:** A killed replica had lost `stream/checkpoint`. `freshet restore` gave only what its store had flushed, and warned of nothing. A replica that started so dropped the same commits before it kept a copy.
- **Cause:** A stream with no checkpoint was replaced by an empty one, which is right only while an upstream has those commits.
- **Fix:** The commit log and the spools are read from where the store ends, with no checkpoint. A restore says what was missing, or that the stream does not go back to the store. A replica that starts applies what is left of a stream before it replaces that.
- **Test:** `a_restore_reads_a_replicas_commit_log_without_its_checkpoint` and `a_restore_says_that_a_replica_has_lost_its_commit_log` in `voters/old_files.rs`, and `lost_commits_outlast_the_loss_of_the_streams_checkpoint`.
- **Cost:** None.
