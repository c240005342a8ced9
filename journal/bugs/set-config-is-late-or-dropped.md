# `set_config` took effect late, or not at all

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The rest of its statement was worked out in the old time zone. Where its result was not used, later statements had the old zone
  too.
- **Cause:** The call only queues the change (`sql/src/scalar/functions/settings.rs`), and the optimiser removes a call whose result is not used.
- **Fix:** A statement is refused unless the delay cannot show and the call cannot be dropped (`sql/src/syntax/set_config.rs`). The call must be in
  the outermost select list, or in a write's own expressions. If the setting bears on values, as `TimeZone` does, the statement may compute nothing
  else.
- **Test:** `set_config_takes_effect_at_once_and_even_if_its_result_is_not_used` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`.
  Without the fix both of its first forms gave 2023-12-31 for 2024-01-01.
- **Cost:** the other forms are `0A000`, a few that happened to work among them.
- **Attack:** The calls that pg_dump, PostgREST and Django send still work, also with parameters, and so does one over `pg_settings`.
  Among the forms that worked and are now refused are `EXPLAIN` of a call, and a claim that is cast or built beside a change of `search_path`.
