# A slot that `pg_upgrade` had carried to a new server kept WAL without a cap

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** From PostgreSQL 17 an upgrade makes each logical slot again in the new cluster. The decoder refuses that server, and left the slot to grow.
- **Cause:** The cap was only for the server that the stream had followed, since on any other the slot may be another cluster's.
- **Fix:** Our publication's comment names the server on which a decoder last had it. On another server, a comment that still names ours proves that the slot
  came from there and that no decoder has taken it up (`source/wal_limit.rs`). With `--publication` there is [another proof](upgrade-carries-a-nameless-slot-past-the-cap.md).
- **Test:** `so_does_one_that_an_upgrade_has_carried_to_another_server_but_not_another_clusters` in `tools/e2e/tests/e2e/postgres_source/slots_out_of_reach.rs`.
  It takes the upgrade's steps by hand, and no real `pg_upgrade` of 17 was run. Without the fix the slot stayed.
- **Cost:** a longer comment, which is rewritten once in an existing publication.
