# A wait passed on the old primary while the new one refused the decoder, or was slow or silent

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run review of the limits that the manual states.
- **How it showed:** `WAIT FOR LSN` succeeded for a write to the new primary, which the replica lacked.
- **Cause:** A host that refused, took 250 ms over its logins, or was silent for 3 s was left out of the check.
- **Fix:** A check that cannot be made fails, and a slow one is waited for ([one check](../720-one-check-for-every-position.md)).
- **Test:** `nor_if_the_new_server_refuses_the_decoders_login`, `nor_if_the_promoted_host_is_cut_off_though_a_replica_can_still_start` and `nor_if_logins_to_the_new_server_are_slow` in `postgres_source/standbys/successors.rs`.
- **Cost:** Waits time out, and `max_staleness` refuses, while a standby's machine is dead or the source has no free connection.
