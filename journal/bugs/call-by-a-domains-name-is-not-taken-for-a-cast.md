# A call of a quoted literal runs a function, where the source casts to a domain of that name

**Open.**

- **Kind:** Wrong answers
- **Workaround:** Write the cast with `::`.
- **Found by:** the test of variables that are declared by a domain's name, whose functions at first had their domains' names.
- **How it showed:** With a domain `code` and a function `code(text)`, `code('long')` is a cast on the source. A replica calls the function.
- **Cause:** PostgreSQL's `func_get_detail` tries a type of the function's name before any function that is no exact match. A replica looks only for functions.
- **What a fix needs:** The stream must say which functions share their names with types, so that such a call can be refused. It has not been tried.
- **Test:** `a_call_of_a_literal_by_a_domains_name_is_a_cast`, which is expected to fail.
- **Cost:** None, since nothing has changed.
