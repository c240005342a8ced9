# `source check --queries` lists recorded searches that replicas answer

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Give the queries in a file, with their constants.
- **Found by:** an independent model-run test.
- **How it showed:** Each constant of a range or a `jsonpath` was listed as refused. So was a search that names a language, until replicas took a `regconfig` argument.
- **Cause:** `pg_stat_statements` turns constants into parameters, and replicas take those types only as constants.
- **A fix to try:** Take a parameter of any type whose literal a replica reads.
- **Test:** `a_search_that_replicas_answer_is_not_listed_as_refused` in `postgres_source/query_checks.rs`, which is expected to fail.
