# A guard was not called in an unread column of `VALUES`, a limited union or a materialized window

**Fixed.**

- **Kind:** Security
- **Found by:** the grid of effects in `tools/differential`.
- **How it showed:** `SELECT id FROM t, LATERAL (VALUES (guard(id))) v` gave rows where the source raises. Nor was `set_config` called for
  rows that `OFFSET` skips.
- **Cause:** Only a select list held its calls. PostgreSQL also keeps the columns of several rows of `VALUES`, and of a union that it cannot
  merge into its reader.
- **Fix:** Both binders hold those too. `set_config` beside `OFFSET` is refused by both.
- **Test:** `a_guard_is_called_in_the_columns_that_the_source_cannot_drop`, and `a_call_has_its_effect_in_every_position`.
- **Cost:** Those columns are computed.
