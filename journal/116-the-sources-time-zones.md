# Time zones have the source's rules

- **Topic:** SQL

## The problem

A database in New York got other days and months on a replica, and JDBC could not log in from London. Sessions were always in UTC.

## The first design, and why it fell

jiff reads a machine's zone database, and we first sent only the history of the source's *default* zone, taking other zones' rules to be the same
everywhere. Then we compared PostgreSQL 19, which brings its own rules, with Debian 12's edition 2025b. Of 598 zones, 19 differed after 1970, Vancouver and
Casablanca among them, and 99 before. Each would have been a wrong answer with no error.

| Option | |
|---|---|
| Compare digests, and refuse a zone that differs | A client in Amsterdam could not log in, over a difference before 1970 |
| Refuse only the years that differ | Every place that prints a time could then fail |
| Ask the source about each day | 0.2 s for one zone, and there are 600 |
| **Ask about the changes that we know of and every fourth week, and halve each interval that differs** | [Built](../crates/postgres/src/catalog/zones.rs) |

A replica then needs no rules of its own, and refuses nothing. A history ends in 2100, and a later year takes the changes of one of the last twelve
that has the same weekdays. One test compares all zones with a server that has other rules, from 1880 to 2130.

Each zone is a row of its own. As one row they would be a wide row, which the store and every reader treat with more care.

## Plans

A literal time is read when a statement is bound, so a plan holds only in the zone that it was made in. We keep the zone in the plan, and bind again when it
differs. Reading literals at each execution would have kept one plan for all zones, but parsed them again for every row.

## Other settings

`DateStyle`, `bytea_output` and a few more also change answers. An opaque value is kept as the text that the source printed, so no other style could be right for
all types. If the source's default is not ours, queries are refused until their session sets it.
