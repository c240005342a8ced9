# New checks refused `1x` behind PostgreSQL 14, a writer's `LOCK`, and an array of `cardinal_number`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [the checks](../491-revoked-functions-and-closed-schemas.md) that brought them.
- **How it showed:** `794afb5a` and the source took all three.
- **Cause:** PostgreSQL refuses `1x` only from 15, and from 16 lets any grant to write take the weakest lock. The domain's check knew no arrays.
- **Fix:** Behind 14 a space is put after the number. A denied lock asks the mirror for the role's other grants. Each element is checked.
- **Test:** `a_word_may_touch_a_number_only_behind_postgresql_14`, which runs no such server; `from_16_a_role_that_may_only_write_can_lock`; `a_variable_of_information_schemas_domain_is_checked`.
- **Cost:** A writer's grant counts for a lock some seconds late, and not for a view. Arrays of `yes_or_no` and `time_stamp` stay refused.
