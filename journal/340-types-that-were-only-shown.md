# Types that could only be shown

- **Topic:** SQL

## The problem

Ranges, JSON paths, text search, `hstore`, `ltree` and trigrams were refused. One such column also broke `DISTINCT`, `UNION` and
`to_jsonb` of its whole row. Four of eleven real schemas install `pg_trgm`, and three have a `tsvector`.

## The design

A variant of `Type` for each, with a binary stored form, would be faster. But it changes what is stored, and so costs a copy of every table
that has one. So the values stay the text that PostgreSQL prints, and each operation parses that. No index serves these operators yet.

An extension's operator is bound as a call of the function behind it, which is found as any of the source's is. So the extension's schema,
version and overloads decide, and a function that merely has the same name is not taken for it.

## Libraries

Only the stemmer is one: `rust-stemmers`. On 309,433 distinct words from manuals it agreed with PostgreSQL 15 on all. PostgreSQL 18
differed from 15 on 24, all like `added`, which now keeps its double letter. The first guess had been that 18 has all of Snowball 3's
changes, and would have refused `internal` and `organization`. For the rest no library was tried: the meaning is PostgreSQL's own, down
to the last bit of a rank, and JSON paths need our own numerics.

PostgreSQL's parser of words has some twenty kinds of token. We take words and plain numbers, and refuse a text with anything else. That
costs little where the `tsvector` is stored, since only the query is then parsed.

## What a replica cannot see

A `pg_trgm.similarity_threshold` that is set in `postgresql.conf`, and not for a database, a role or a session. And an `ALTER` of the
built-in configurations `english` and `simple`.
