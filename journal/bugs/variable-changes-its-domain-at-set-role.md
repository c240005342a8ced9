# A variable's domain is looked up again after `SET ROLE`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of variables of domains](variable-of-a-checked-domain-is-refused.md), which brought it. The form
  was refused before.
- **How it showed:** Two schemas on a function's path have a domain of one name, and only the session's first role may use the first. After `SET ROLE` the
  source still checks the variable by the first domain, and gives `23514`. A replica takes the second, and answers.
- **Cause:** The source looks the name up once in a session, when it compiles the function. By reading, `null_of_domain` does so for the role of each call.
- **Fix:** The overrides list a domain's namesakes, as they did an enum's. `in_its_schema` settles a declared name once, and refuses it if the role decides which type it means. That also ends a later schema's table passing for an earlier one's domain. See [492](../492-names-with-two-meanings.md).
- **Test:** `a_variable_whose_domain_differs_by_role_is_refused` and `a_variable_has_the_first_type_of_its_name_though_a_later_one_is_a_tables`.
- **Cost:** A role whose path has a closed schema with a type of that name is refused, even in a new session.
