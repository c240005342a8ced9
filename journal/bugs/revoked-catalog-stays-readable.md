# A catalog that the source has closed stays open on replicas

**Fixed.**

- **Kind:** Security
- **How it showed:** After `REVOKE SELECT ON pg_proc FROM PUBLIC`, a function with a secret in its text was made. The
  replica gave the text, until the decoder was restarted.
- **Cause:** What may be mirrored (`source/mirror/relations.sql`) is asked once for each connection.
- **Fix:** Each reading asks, after it has taken its snapshot. A fingerprint that the source refuses counts as a change.
- **Test:** `a_catalog_that_the_source_closes_is_closed_on_replicas` in
  `tools/e2e/tests/e2e/postgres_source/later_changes.rs`. Without the fix the replica shows the text.
- **Cost:** Two small queries more for each reading.
- **Attack:** Six catalogs were closed in turn to a decoder that is no superuser. Where it needs one, such as `pg_proc`, it
  stands still and names it, and goes on with no fresh copy once that is granted.
