# `RETURN current_user` gave the role, and not the variable of that name

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** A definer's function kept the application's user in a variable `current_user`. A replica returned the owner's name, so a policy
  showed members' rows to anybody.
- **Cause:** The word went to the parser of SQL. PL/pgSQL takes a lone word after `RETURN` for a variable. The other way round, `x := current_role`
  was taken for a variable.
- **Fix:** Both are decided as in PostgreSQL's `make_return_stmt`.
- **Test:** `a_lone_word_after_return_is_a_variable_and_a_keyword_in_an_expression_never_is`.
- **Cost:** None.
