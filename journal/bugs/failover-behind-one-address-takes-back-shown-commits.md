# Behind one address, no commit waited for a standby

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** A commit showed on replicas while the only standby was cut off. An asynchronous failover then took it back.
- **Cause:** Standbys were asked themselves, so only those in the URL were awaited.
- **Fix:** With one host in the URL the primary is asked ([722](../722-standbys-that-the-url-does-not-name.md)).
- **Test:** `behind_one_address_commits_wait_for_the_standbys_that_the_primary_has` in `postgres_source/standbys/receipts.rs`.
- **Cost:** Each commit is later by the slowest standby's lag in receiving. One that stops holds commits for five seconds.
