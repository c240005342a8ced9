# Replicas show commits that a failover loses, if the promoted standby had stopped or was five seconds behind

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Give the decoder `--standby-patience forever`.
- **Found by:** A model-run review of the limits that the manual states.
- **How it showed:** Without `synchronized_standby_slots`, replicas showed each commit as soon as the primary had it. Now a commit waits until every live standby in the URL has received it. But one that stops or falls five seconds behind while the primary lives is given up, with a warning, and may yet be promoted. Replicas then withdraw what it lacks.
- **Cause:** A standby that is cut off cannot be told from one that is gone. Waiting for it without end would stop all replicas whenever any standby is down. Waiting for as long as it made progress was tried: a job's WAL on a thin link then held a small commit for 42 s ([its own entry](slow-standby-makes-commits-wait-for-an-open-job.md)).
- **What a fix needs:** No default can have both. `--standby-patience forever` chooses to wait on any version, and so does `synchronized_standby_slots` from PostgreSQL 17.
- **Test:** `a_commit_shows_only_once_a_standby_has_it_or_has_been_given_up` in `tools/e2e/tests/e2e/postgres_source/standbys/freshness.rs` checks the wait. Its last step is expected to fail. `standbys/deaths.rs` tests the bounds.
- **Cost:** With several hosts in the URL, each commit is later by the slowest standby's lag in receiving, up to five seconds, and a round trip to it. A standby that goes silent holds commits for five seconds. One more connection to each host.
