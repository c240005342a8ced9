# A call of a quoted literal runs a function, where the source casts to a domain of that name

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** the test of variables that are declared by a domain's name, whose functions at first had their domains' names.
- **How it showed:** With a domain `code` and a function `code(text)`, `code('long')` is a cast on the source. A replica calls the function.
- **Cause:** PostgreSQL's `func_get_detail` tries a type of the function's name before any function that is no exact match. A replica looks only for functions.
- **Fix:** The overrides list the names of the source's types that are no rows. A call of one argument by such a name, or a built-in type's, is refused unless it matches its function exactly. See [492](../492-names-with-two-meanings.md).
- **Test:** `a_call_of_a_literal_by_a_domains_name_is_a_cast`.
- **Cost:** Some calls that the source would not take for casts are refused too.
