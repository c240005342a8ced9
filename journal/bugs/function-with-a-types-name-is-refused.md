# A call of one argument is refused if a type in any schema has its function's name

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Cast the argument to the very type that the function takes.
- **Found by:** an independent model-run test of [the fix of calls that are casts](call-by-a-domains-name-is-not-taken-for-a-cast.md), which brought it.
- **How it showed:** `user_role(1)` of a function that takes `bigint` is `0A000` beside an enum `user_role`. So is `api.email('a')` beside a domain `public.email`. The source and `794afb5a` call the function.
- **Cause:** The overrides list such types with no schema and no category. PostgreSQL looks the type up as the call names it, and casts only a literal, a binary-compatible value, or to or from a string.
- **What a fix needs:** Each type's schema, and whether it is a string. It has not been tried.
- **Test:** `a_function_may_have_the_name_of_a_type_that_its_call_cannot_mean`, which is expected to fail.
- **Cost:** The earlier fix stays, since a needless refusal is the lesser harm.
