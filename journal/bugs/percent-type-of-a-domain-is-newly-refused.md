# A `%TYPE` variable is refused if a replica cannot run its domain's check

**Open.**

- **Kind:** False errors and refusals
- **Found by:** an independent model-run test of [the fix of variables of domains](variable-of-a-checked-domain-is-refused.md), which brought it.
- **How it showed:** A column's domain has `CHECK (VALUE IS NULL OR xml_is_well_formed(VALUE))`. A function that declares `v t.c%TYPE` is `0A000`, even if it never uses `v`. It used to give the source's answer.
- **Cause:** By reading, `plpgsql/run.rs` now checks the NULL that such a variable begins with. The check is refused as a whole, though a NULL never reaches the function that a replica lacks.
- **What a fix needs:** The check must be refused only when a value reaches that call. It has not been tried.
- **Test:** `a_variable_takes_the_type_of_a_column_whose_domain_only_the_source_can_check`, which is expected to fail.
- **Cost:** The earlier fix stays, since it ended wrong answers and a needless refusal is the lesser harm.
