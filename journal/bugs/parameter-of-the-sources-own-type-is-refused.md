# A parameter that is declared by the oid of one of the source's own types is refused

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Leave the parameter's type undeclared.
- **Found by:** an independent model-run test.
- **How it showed:** A Parse that gives the oid of an enum, an array of one, a domain, a composite type or `macaddr` gets `0A000`. The source answers.
- **Cause:** `declared_type` knows only the built-in types that replicas compute with, and has no catalog at hand.
- **What a fix needs:** Finding a type by its oid in the statement's snapshot, and again when the type changes. It has not been tried.
- **Test:** `a_parameter_may_be_declared_as_one_of_the_sources_own_types`, which is expected to fail.
- **Cost:** none, since nothing has changed.
