# Revoked functions and closed schemas

- **Topic:** Security

**The problem.** PostgreSQL checks `EXECUTE` on every function that it runs, named or not. Replicas checked wherever the binder knew that it would run one:
operators, casts, lengths and ten kinds of syntax. Each fix left another place, such as [an assignment](bugs/assignment-runs-a-revoked-cast.md) and
[a rewritten helper](bugs/revoked-catalog-helper-still-runs.md), and one [refused too much](bugs/revoked-overload-refuses-syntax-that-calls-another.md).

| Option | Verdict |
|---|---|
| Two more checks | Sorts, hashes, joins and domains call functions too. The list has no end |
| Ignore revoked built-in functions | `set_config` and `pg_sleep` are really revoked, to harden a server |
| **Refuse a role that has lost a function which runs unnamed** | Chosen. One check in `revoked_built_ins`, and `check_call` for calls by name |

The usual hardening revokes only functions that are called by name. `REVOKE … ON ALL FUNCTIONS IN SCHEMA pg_catalog` is hit: such a role must be granted the function
of every operator and cast, where the source needs only those that its queries use.

**Closed schemas are everyday,** so they keep an exact check. It had two holes: a binder with no snapshot passed every name, and a kept plan never asked again.

| Option | Verdict |
|---|---|
| Put the role's closed schemas in the `Locale`, which plans compare | Every statement would weigh every schema, and `pg_toast` is closed to nearly all |
| Keep no plan that names a schema | ORMs cast to `public.status` in their commonest queries |
| Keep plans by a digest of all grants on schemas | A function's plans are shared among roles, and only four are kept |
| **A plan notes the schemas that it names** | Chosen. They are checked with its tables and functions |

A report that a computed name in a closed schema is resolved did not repeat, in five forms. They are now in `a_name_in_a_closed_schema_is_denied_unless_a_definition_has_it`.
