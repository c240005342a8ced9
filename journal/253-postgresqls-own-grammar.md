# PostgreSQL's own grammar: tried, and not taken

- **Topic:** SQL

## The problem

We parse with `sqlparser`, which knows many dialects and none exactly. About 1,260 lines of `sql/src/syntax` correct or
bypass it. `pg_query` 18.1 is PostgreSQL's grammar itself, in C, and hands its tree over as protobuf. Every binder is
written against the parser's tree, so the time to change was before [a new relational binder](254-one-plan-of-our-own.md)
was written, or never.

## The trial

A scratch program, built with `--release`, on a busy machine. Times are the thread's processor time, the best of five
runs of 500. `sqlparser` 0.63 ran bare, without our corrections, which cost something too.

| Statement | `sqlparser`, µs | `pg_query`, µs |
|---|--:|--:|
| One row by key | 4.3 | 8.1 |
| A filter, an order and a limit | 14 | 25 |
| Three tables joined | 29 | 51 |
| `INSERT` of one row | 7.0 | 11.5 |

About four fifths of `pg_query`'s time is on the C side, in parsing and encoding. Large input, once each, on 8 MiB of stack:

| Input | `sqlparser` | `pg_query` |
|---|---|---|
| `1+1+…`, 20 terms | Parsed | Parsed |
| The same, 60 terms; 60 joins; 120 arms of a union | Parsed | **Refused**: protobuf's recursion limit |
| 100,000 terms | 0.2 s, 93 MB | Refused by its own check of the stack, 30 MB |
| 100,000 arms | 1.8 s, 1,300 MB | The same refusal, 83 MB |
| `VALUES` of 100,000 rows | 0.46 s, 219 MB | 0.71 s, 311 MB |

- **Depth.** We answer such sums, joins and unions today. To keep that, `prost` would have to be built with no recursion
  limit, and then decoding and dropping the tree recurse unchecked. So `syntax/depth.rs` would stay, or get a successor.
- **Build.** The program, with both parsers, took five and a half processor-minutes. It needs a C compiler and libclang, as
  RocksDB does.
- **Licences.** The crate is MIT, around code under PostgreSQL's and BSD licences. They are no obstacle.
- **Versions.** One build has one grammar, 18's. A source may be 14 to 19, so we would still correct it in both directions, and
  still parse `WAIT FOR LSN` ourselves. This was not tried.
- **PL/pgSQL.** `parse_plpgsql` worked on a small function, and gives untyped JSON.
- **What it replaces:** `dialect`, `expansions`, `words` and `lists`, 811 lines, and the parsing of COPY, SET and cursors.
- **What it forces us to rewrite:** 81 files of 13,500 lines name `sqlparser`.

## The choice

We keep `sqlparser`. Speed did not decide it: kept plans are not parsed again, and 20 µs is little beside binding.

The staging did. There is one scalar binder, and both relational binders call it on the parser's tree. To change parsers
in working steps, we would either port the reports' binder, 7,000 lines that are about to be deleted, or keep two scalar
binders until it is gone. That would double the one layer that is now single, and where most of PostgreSQL's meaning lives.

The source's policies and views reach us as PostgreSQL prints them, with every parenthesis, and we parse views so already.
An SQL function's body is no harder than a client's query. To run PL/pgSQL we would need an interpreter, and the parser is
the small part of that.

The price is that a form which `sqlparser` reads wrongly can still give a wrong answer, until a test finds it.
`pg_query` could serve as that test's oracle without being linked into the product: a statement and its deparsed form must
get the same answer.
