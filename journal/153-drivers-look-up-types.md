# Drivers look up the types that they do not know

- **Topic:** SQL

Once columns had the source's types, they reported the source's OIDs. JDBC's `getObject` then failed on 7 of 13 ordinary columns (enums,
`citext`, their arrays, `interval`, `inet`) and on 9 of 19 opaque ones, all of which it had read as text before. Its sixth run of a statement failed
whole, since it then asks for a `point` in binary. asyncpg and tokio-postgres ask the catalog too, and tokio-postgres asks for everything in binary.

## The lookups

| Option | |
|---|---|
| Report `text` again | Loses enums and arrays for every driver, to spare two |
| Give the catalog its real types, and add the SQL | tokio-postgres insists on `oid` and `"char"` on the wire. Our table oids do not fit 32 bits. asyncpg needs `array_agg`, `pg_range`, `set_config` and a correlated recursive query |
| Add the SQL where it is small, and otherwise recognize the query | Chosen |

JDBC needed only `current_schemas`, `typinput`, `typdelim` and one `regproc`, and psycopg `to_regtype`. The other two send fixed texts, which
`system/drivers.rs` replaces with equivalents over the same `pg_type`. The price is that a driver which rewords its lookup is refused until we follow. It is never
answered wrongly, short of a query that copies the driver's on purpose.

## The binary format of opaque types

A replica has only their text. A driver that describes a statement chooses its formats by the types that it is told, so it is told `text`, whose binary form
is the text. A portal in the text format still shows the source's type, which serves psql, psycopg and JDBC. But JDBC remembers that type and later asks for
binary without asking again. To send it text then would be a wrong answer, so binary stays refused unless we have said `text`, and the four opaque types on
JDBC's list (`point`, `box`, `timetz`, `oid[]`) are converted.
