# A slot that skipped commits was trusted if the WAL before it could not be read

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** A primary was restored, and wrote over the WAL of its standby, which restarted and was promoted. With no second sender free, the decoder went on from a slot beyond new commits.
- **Cause:** [The check of that WAL](restored-primary-overwrites-its-standbys-wal.md) passed whenever it could not be made.
- **Fix:** It then has all tables copied, if the server has started since the last commit. One that has not cannot have replayed the new WAL. To copy for that one too would cost a copy at every failover of a server that gives no physical WAL, so what it can hide is left: tables of the old history beside WAL of the new.
- **Test:** `nor_does_it_if_no_second_sender_is_free_to_read_the_wal` in `postgres_source/standbys/overwrites.rs`.
- **Cost:** Such a server costs a copy if it restarts between the last commit that replicas show and the next session.
