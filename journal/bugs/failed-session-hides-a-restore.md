# Replicas went on showing lost commits for as long as sessions failed before their verdict

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** By reading each way out of a session that comes before the proof. After a restore, replicas showed a lost commit for as long as:
  - others had all the senders, on a primary or on a standby;
  - the standby that is the source did not stream from its primary;
  - that standby was away, though its primary was in the URL and plainly lacked the commit;
  - only the slot could give proof, and each session failed before it had read that.
- **Cause:** A server was judged without a session only if it failed the check, or the disk was full. That judgement took the slot's lock, and passed any standby that gave no sender.
- **Fix:** However a session ends without a verdict, the server is judged in passing, and so is each host while none can be chosen (`session/passing.rs`). That takes only a login.
  Evidence of a loss is heeded at once. A lack of proof is heeded only from the chosen host, after five seconds if the next session may get through, and never while a partner has the slot.
- **Test:** `lost_commits_are_withdrawn_while_others_have_all_the_senders` and the four after it, in `tools/e2e/tests/e2e/postgres_source/unjudged.rs`. Without the fix each waited in vain for the lost order to go.
- **Cost:** Up to two more logins a second at each host while sessions fail. If they fail for five seconds after a restart of the source that left no landmark, and its WAL cannot be read,
  replicas refuse queries until one succeeds. Nothing is deleted. A decoder that cannot log in knows nothing, [as one that is down](documented-lost-commits-after-restore.md).
