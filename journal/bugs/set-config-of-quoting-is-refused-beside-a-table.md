# `set_config` of `quote_all_identifiers` is refused beside any column

**Open.**

- **Kind:** False errors and refusals
- **Workaround:** Call it in a statement of its own.
- **Found by:** an independent model-run test of [the fix of that setting](set-config-misses-quote-all-identifiers.md), which brought it.
- **How it showed:** `SELECT set_config('quote_all_identifiers', 'off', false), id FROM t` is `0A000`. The source answers.
- **Cause:** By reading, the setting is taken to bear on every value of the statement, though only a few functions read it.
- **What a fix needs:** The statement must be refused only if it calls one of those. It has not been tried.
- **Test:** `a_statement_may_set_quoting_beside_a_column_that_it_has_no_bearing_on`, which is expected to fail.
- **Cost:** The earlier fix stays, since a needless refusal is the lesser harm.
