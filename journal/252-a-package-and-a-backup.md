# A package, a build that needs no configuration, and a backup

- **Topic:** Operation

## The problem

Every user compiled Freshet, for about 90 processor-minutes. `cargo install --git` did not work at all, since Cargo reads
`.cargo/config.toml` from the directory where it is run, and not from the one that it clones. That file held two things: the flag
`tokio_unstable`, without which `env` did not compile, and jemalloc's settings, without which the memory promise would have
failed silently. The built-in primary had no backup, and formats 3 and 4 no way forward.

## The allocator's settings

| Option | Verdict |
|---|---|
| A build script that sets `JEMALLOC_SYS_WITH_MALLOC_CONF` | Impossible: a dependency's build script runs before ours |
| `mallctl` at the start of `main` | `narenas`, `tcache_max` and `thp` are read-only by then |
| Start the program again with `MALLOC_CONF`, as a small decoder does | Works, but every start would depend on `/proc` and `exec` |
| **Export the symbol `malloc_conf`** | Chosen. One `unsafe` attribute. `MALLOC_CONF` still overrides it |

A test asks jemalloc itself (`confirm_conf:true`) what it read. The simulator's own binary now runs with jemalloc's defaults.

## `tokio_unstable`

Only the simulator seeds Tokio. Leaving out just the two calls would have built a simulator that does not replay, silently.
So the whole module `env::sim` is left out without the flag, and whatever needs it fails to compile.

## A closed output

Making `SIGPIPE` deadly would end `freshet source remove | head -1` half done, and could end a node at a socket's `writev`.
`anstream`'s `println!`, which Clap links already, ignores a broken pipe, and so the command finishes its work.

## The backup

It must read builds that we cannot change, so it uses only SQL that all have had, and writes a script for psql. A format of our own
would have needed a command to load it, and could not have been loaded into PostgreSQL.

Views were the hard part. A stored view has its text, its search path, and the number of columns that each table had then.
SQL shows only the text.

| Option | Verdict |
|---|---|
| Save the text as it is | Silently wrong after `ADD COLUMN` under a `*`, or with one name in two schemas |
| Show the other two in a system table | Exact, but the old builds lack it, and loading would need a new form of `CREATE VIEW` |
| Compare `EXPLAIN` of the view and of the text | Tried by hand: plans have generated column numbers and the value of `now()` |
| **Try readings of the text, and compare types and a digest of the rows** | Chosen first, and kept for old builds. It costs two runs of each view |
| **The server rewrites the text:** each name gets its schema, and a table that has grown becomes a subquery of its old columns | Chosen after review. Exact, and no view is run |

We took the comparison of rows to be enough. A second reader showed at once that it is not: with two empty tables of one name, or a
`NATURAL JOIN` whose new common column happens to agree, the wrong reading matches today and differs tomorrow. So against an old build the command
now says that it has guessed. The rewrite fails for a column that is named with its schema on a table that has grown; that view is reported.

`OLD_FRESHET=<binary>` runs the backup's tests on an earlier build. They pass on `f6fbb40` (format 4), and on `e46423e` (format 3) but for
the one whose set-up makes views, which that build does not have. Their first run failed on `'x'::character varying` coming back in
capitals, so they now compare defaults without case.
