# `to_json` ignored an enum's own cast

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** `"sad"` for `-1`, in `to_json`, `jsonb_agg` and `json_build_object`.
- **Cause:** Only opaque types were checked for a cast to `json`.
- **Fix:** Enums and `citext` are checked too.
- **Test:** `no_cast_of_the_sources_own_is_ignored`.
- **Cost:** With such a cast the call is `0A000`.
