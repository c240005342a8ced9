# A backup of a `bpchar[]` column loaded nothing

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** The backup exited 0, and psql refused its CREATE TABLE.
- **Cause:** The type was written as `character[]`, which means `character(1)[]`.
- **Fix:** The backup writes `bpchar[]`, whatever the server calls it.
- **Test:** `an_array_of_bpchar_keeps_its_type` in `backup.rs`.
- **Cost:** None.
