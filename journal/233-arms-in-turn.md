# The arms of `UNION ALL` in turn

- **Topic:** SQL

**Problem.** [A default came before the row that it stood in for](bugs/union-all-gives-its-default-first.md). SQL promises no order there, but every serial plan of
PostgreSQL's has one, and people rely on it. Keeping it must not make aggregates, sorts or joins over a union serial.

| Option | Verdict |
|---|---|
| Always run the arms in turn | An aggregate over many small arms would use one thread. Not built |
| Always sort by the arm's number | Nothing streams, and `LIMIT 1` runs every arm, even one that fails or never ends. Not built |
| An operator that runs the arms in turn, put only where the order can show | Chosen (`query/src/engine/arms_in_turn.rs`) |
| Number the rows by arm, where our plan shuffles them and PostgreSQL's does not | Chosen as well (`query/src/bind/places.rs`) |

The order shows at the top of a query, beneath a limit, and beneath a window that has no order or partition. There each arm keeps all its threads, and starts when the last has ended.
A test holds that the plans of aggregates, sorts and joins keep DataFusion's own union. Partitions are one scan, and never were a union.

The operator alone is not enough, since a correlated subquery is a join here, and a grouping deals its rows to threads. Those use the places that `VALUES` and series
already had. An arm with no order gives all its rows one place, so `array_agg` over a union still reads its arms at once.

DataFusion drops the `ORDER BY` of an arm that has no limit, so such an arm gets a limit of 2^48. That would make its sort a heap, which cannot spill, so it is made a plain sort again after planning.

**Cost.** A query that gives the rows of many small arms no longer overlaps them, and nor do grouping sets that no sort follows. An expression over the union's rows is computed by one thread. None of this was timed.
