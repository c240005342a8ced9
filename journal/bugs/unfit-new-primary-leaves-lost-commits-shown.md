# Replicas showed lost commits while the new primary failed the server's check

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A standby with the default `wal_level` was promoted, and lacked a commit. The decoder complained of the setting, and the replica
  went on answering with that commit.
- **Cause:** The check of the server ends the connection before the history is looked at (`session/mod.rs`).
- **Fix:** A primary that fails the check is held against the record all the same, and the stream is
  [withdrawn](restore-far-back-never-reaches-replicas.md) unless it continues. That is not stored, so a server that was promoted by
  mistake costs no copy.
- **Test:** `lost_commits_are_withdrawn_though_the_new_primary_has_the_wrong_wal_level` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_failovers.rs`, with a replica behind another. Without the fix the lost row went on
  showing.
- **Cost:** A source that restarts under load with a setting that fails the check cannot prove its history by the slot. Replicas refuse
  until the setting is mended, and nothing is copied.
