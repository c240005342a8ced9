# A revoked built-in function still runs behind `trim` and `SIMILAR TO`

**Open.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes of rights.
- **How it showed:** with `rtrim`, `ltrim` or `similar_to_escape` revoked, those forms are `42501` on the source, and a replica answers.
- **Cause:** it seems that they are not bound as the calls that PostgreSQL's grammar makes of them.
- **What a fix needs:** checking those calls. It has not been tried.
- **Test:** `a_revoked_function_does_not_run_behind_the_standards_syntax` in `crates/freshet/tests/e2e/postgres_source/edges.rs`, which is expected to fail.
- **Cost:** none, since nothing has changed.
