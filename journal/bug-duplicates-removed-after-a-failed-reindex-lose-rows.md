# Rows are lost if repeated keys are deleted after their index is switched on again by hand

**Open.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** `indisready` was cleared, a load repeated 100 keys, and the flag was set again. `REINDEX` failed, and
  the older rows were deleted. The replica had 1,900 rows of 2,000.
- **Cause:** The key is trusted once the flag is back. The copy that follows folds equal keys in silence, and each delete
  then takes the only row.
- **What a fix needs:** A copy must notice a repeated key, also across its ranges. Or the decoder must remember that the
  index was off, until it has another file. Neither has been tried.
- **Test:** `wal::unenforced_keys::repeated_keys_are_deleted_only_once_the_index_is_on_again`. It is an expected failure.
- **Cost:** The rows are missing until `source recopy`.
