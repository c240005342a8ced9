# A later overload took over a policy and a view

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of functions, views and policies.
- **How it showed:** A policy called `may_see(anyelement)`. After `may_see(int)` was added, the replica showed hidden rows.
  `RETURN` bodies, defaults, constraints and aggregates did the same.
- **Cause:** The replica chose again among all the functions of the printed name.
- **Fix:** The decoder sends the oids that each definition depends on, from `pg_depend`, and a call means only those. If a
  polymorphic function and another of those both fit a call, it is refused, since the text cannot tell. That also covers indexes
  and older mirrors, which have no oids. The policies that bind one reader share one list.
- **Test:** `later_overloads_and_namesakes_change_no_answer`.
- **Cost:** The mirror has one more column for views, and one more key for policies and functions. A definition that uses two such
  forms is `0A000`.
