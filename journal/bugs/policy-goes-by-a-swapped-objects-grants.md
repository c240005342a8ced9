# A policy went by the grants of a sequence or an unlogged table that had been swapped out

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run test of the fixes.
- **How it showed:** A policy asked `has_sequence_privilege` of a name. Two renames gave that name to another sequence, and a row was committed. For about a second a replica showed it to a role that the source denies it.
- **Cause:** The stream marks no rename of what replicas lack, and the digest of what the statement had read of the grants had no names.
- **Fix:** That digest has the names of relations and columns.
- **Test:** `no_policy_shows_a_later_row_by_an_older_catalog` in `postgres_source/roles/late_rights.rs`.
