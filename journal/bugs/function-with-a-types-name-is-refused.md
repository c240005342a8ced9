# A call of one argument is refused if a type in any schema has its function's name

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of calls that are casts](call-by-a-domains-name-is-not-taken-for-a-cast.md), which brought it.
- **How it showed:** `user_role(1)` of a function that takes `bigint` is `0A000` beside an enum `user_role`. So is `api.email('a')` beside a domain `public.email`. The source and `794afb5a` call the function.
- **Cause:** The overrides list such types with no schema and no category. PostgreSQL looks the type up as the call names it, and casts only a literal, a binary-compatible value, or to or from a string.
- **Fix:** The overrides have each such type's schema, and whether it is an enum or a range. A call with a schema heeds only that schema's type, and only text is cast to an enum or a range.
- **Test:** `a_function_may_have_the_name_of_a_type_that_its_call_cannot_mean`.
- **Cost:** A bare name still heeds types beyond the path, and a parameter of no declared type counts as a literal.
