# Printing stored values of every type

- **Topic:** SQL

## The problem

Replicas hold a value of an opaque type as the text that the source prints. A copy and `pgoutput` get that text from the source.
The physical WAL has only the stored bytes, and the reader knew six small types. One column of any other set its table aside, so only
2 of 11 real schemas were whole: `tsvector`, `xml`, ranges, `ltree` and PostGIS took 18 tables, most of them central.

## Options

| | For | Against |
|---|---|---|
| Ask the source for each such row | No code for any type | It would give the row as it is now, not as it was written, and load the source |
| Have a private server print the bytes, through an output function declared with a `bytea` argument | Tried earlier: right for 500,000 values of five types, in 0.2 s | The decoder would need a server of the same version, with the same extensions, locales and catalog. Bad bytes crash it |
| Store the bytes, and print on the replica | No printing on the decoder's thread | A copy gives text, and a table with no key finds rows by their bytes, so both ways must agree |
| **Print them ourselves** | No new process, and bad bytes are errors | About 1,400 lines, and each difference between versions is ours to find |

Only the last was built.

## The design

The catalog says, for each type within a column's, what it is made of: an element and its delimiter, a bound, fields with their
shapes, or an output function. [A printer](../crates/pgwal/src/print/mod.rs) has those in a flat map, so a type that is reached by
many paths is described once.

- **Built-in types go by oid.** So the catalog of format 7, which has none of the new facts, still reads the types that it did.
- **An extension's type goes by its extension and the C symbol of its output function.** Anyone can make a type named `vector`.
  A test renames `seg` to `hstore`, and the column is refused.
- **`money` is learned.** The decoder's machine may lack the source's locale. So the source prints 123456789 and its negative, and the
  text around and between the digits is the format. It agreed in `C` and nine locales, with 0, 2 and 3 places, parentheses and trailing signs.
- **`regclass` and its kin are printed as numbers.** Replicas never show them, `verify` compares only whether they are NULL, and
  no key may have one. `regdatabase`, new in 19, was missing from that list.
- **An altered composite type or a renamed label costs a copy,** as it did with `pgoutput`, since older rows were printed otherwise.
  A value with more fields than the catalog knows, or an unknown label, is an error, and so a copy too. Reading that proof found
  [a hole in it](bugs/first-fields-of-a-composite-type-are-missed.md).
- **Nothing recurses on stored data alone.** `tsquery`, `jsonpath` and PostGIS are walked with a list or a count, and no item may be
  met more often than a tree allows. The text, and all that is decompressed for it, each stop at a row's 16 MB.

## A column of any other type

It is left out of rows as an excluded column is, but stays in the replicas' definition, with the type that cannot be read. Dropping it there
would have been simpler, and would have made `SELECT *` quietly give another answer than the source. A scan refuses to read it, so a view's or a
subquery's `*` is fine if nothing uses the column. Generated columns that cannot be computed send all reads by key to the report engine; here only
the queries that name the column go there. A copy asks for NULL in its place, since an 80 MB value would otherwise cost the table after all.

## What differs between versions

| Type | Difference |
|---|---|
| `"char"` | From 15 a byte over 127 is printed in octal |
| `jsonpath` | From 15 a number before an accessor has parentheses. 17 and 19 add methods |
| `aclitem` | From 16 it takes 16 bytes |
| `interval` | From 17 the least and the greatest are infinite |
| `pg_lsn` | From 19 the second half has eight digits |

## The check

`wal/opaque.rs` makes random values of 74 types, each alone, in a domain, in arrays of several dimensions and bounds, in an array of
a domain over an array, and in composite values with a dropped field and arrays of those. With 300 rows of each, 14 to 19 all agreed, and no table
was copied. PostGIS and pgvector were tried on 18 only. One guess was wrong: a `tsquery` is never stored out of line, so it cannot be deeper than a page holds.
