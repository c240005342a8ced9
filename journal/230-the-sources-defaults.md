# Every default of the source is followed, harmless or refused

- **Topic:** Behind PostgreSQL

**The problem.** Thirteen listed settings were carried, and any other was dropped. `default_transaction_isolation` was one,
so a report that had one snapshot on the source had several on a replica. Adding it to the list would leave the next one.

**The rule** turns the list around. The decoder carries every setting that is not known to be harmless, if it does not have
its built-in value. A replica takes each as though the client had set it, and what a client could not set refuses queries.

Harmless are the groups of `pg_settings` for the planner, resources, logging and the like, and 35 names from the other groups.
By group, a later version's new `enable_…` refuses nothing. Run on 14 to 19, the rule leaves two settings neither followed
nor harmless: `gin_fuzzy_search_limit` and `restrict_nonsystem_relation_kind`. `role`, which `pg_settings` hides, is a third.
No fresh server of those versions has a default that is refused.

| Option | Why not |
|---|---|
| Refuse the login | The session could not set another value, and tools could not even ask why |
| Refuse names with a dot too | `pg_stat_statements.track` and its like are on most servers. So an extension that changes answers through a setting is not noticed |
| Run `serializable` as `repeatable read` | A standby refuses it too, since it cannot keep that promise |

**Reading them.** The decoder's connections overrule the timeouts and the isolation level in their startup packets, which
hides the source's values. The connection that reads defaults overrules them by `SET` instead, which leaves `reset_val`.

**A wrong guess.** `quote_all_identifiers = on` at first refused every query, although it changes only how names are printed.
A source that has it could no longer be read at all. Now only the mirror's printed names are refused.
