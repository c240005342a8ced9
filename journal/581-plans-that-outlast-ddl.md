# Plans that outlast DDL on other names

- **Topic:** SQL

## The problem

With 15 new tables a second among 2,800, a read by key took 5 to 7 times as long as on a standby. There were four causes.

- Sessions took the source's overrides once a second. Until then each statement decoded them all, and threw them away.
- A plan held the whole overrides, so any change ended every plan.
- A change of the overrides had the collations and the time zones made anew. Plans and bound indexes know those by their addresses, so all indexes were bound and sampled again.
- Any commit to a catalog table emptied all decoded definitions and rights.

## Options

Only those in bold were built. The others have no numbers.

| For | Option | Why not, or why |
|---|---|---|
| The overrides | Rows by name | A new format, and the decoder would have to know which tables replicas have at each commit. A mistake there fails open |
| | **One row still, decoded once for the node, into one string** | No format changes. The decoding, and the row in the stream, still grow with the catalog |
| Plans | Depend on every word of the statement, its views and its policies | Nothing would prove the list whole |
| | **Note each look-up, with its answer, and ask again after a change** | The lists are private to one type, so no look-up escapes. A plan that was not recorded rests on all. So do all plans on casts, operators, overloads and collations |
| Definitions | Copy the maps at each commit, without the written keys | Work for the applier that grows with the catalog |
| | Keep one map, and take the written keys out | A reader of an old snapshot could put a stale value back |
| | **Shards by the hash of the key, which snapshots share until one is written** | Nothing is ever taken out. A large transaction's keys are not known, so its commit drops all |

Rights, policies, views and tables are still checked at each execution, as before. Samples are kept by the index's id, for 65,536 indexes.

## Figures

The replica's processor time for a read, in ms, beside 15 new tables a second among 2,800. It includes applying that DDL. One run each, of two seconds,
on the quick build and a very busy machine. The changes were not timed apart, and 50,000 tables were not tried.

| | Before | After | A standby |
|---|--:|--:|--:|
| By key, with no DDL | 0.052 | 0.064 | 0.05 to 0.07 |
| By key | 0.93 | 0.063 | 0.043 |
| By an index, as text, in any of 700 schemas | 3.97 | 0.23 | 0.12 |

The last includes making each schema's first plan.
