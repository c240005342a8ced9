# With a decoder on each side of a cut, a replica went back to the old primary

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The standby was promoted while the old primary lived. The replica showed the new primary's commit. When that decoder stopped, it
  filled itself from the other. With the old side first in `--upstream`, it deleted its store again and again.
- **Cause:** Only decoders know of timelines. A replica takes any active decoder's word as final, forgets what it held, and copies the first upstream
  that offers (`replica/src/supervisor.rs`).
- **Fix:** The timeline is in the source position, and so in every store. Progress reports, base backups and a decoder's refusal name it
  too. A replica neither follows, copies nor obeys a node on an earlier timeline than the latest that it has heard of or holds, and its
  status says so (`replica/src/source_history.rs`). Nor does a decoder stand by for such a partner.
- **Test:** `a_replica_that_has_shown_the_new_primary_never_goes_back_to_the_old_one` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_failovers.rs`, also after the replica's restart. Without the fix it showed the old
  primary's row.
- **Cost:** Formats 6. To go back to an earlier timeline on purpose, the replicas must be emptied as well as the decoders.
