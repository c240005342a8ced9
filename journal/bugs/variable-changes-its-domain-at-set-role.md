# A variable's domain is looked up again after `SET ROLE`

**Open.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of [the fix of variables of domains](variable-of-a-checked-domain-is-refused.md), which brought it. The form
  was refused before.
- **How it showed:** Two schemas on a function's path have a domain of one name, and only the session's first role may use the first. After `SET ROLE` the
  source still checks the variable by the first domain, and gives `23514`. A replica takes the second, and answers.
- **Cause:** The source looks the name up once in a session, when it compiles the function. By reading, `null_of_domain` does so for the role of each call.
- **What a fix needs:** A session must keep what a function's declarations meant, as [a prepared statement
  must](prepared-statement-reads-a-table-that-hides-its-own.md). It has not been tried.
- **Test:** `a_variable_keeps_its_domain_after_set_role`, which is expected to fail.
- **Cost:** The earlier fix stays, since it answers an everyday form and this one is rare.
