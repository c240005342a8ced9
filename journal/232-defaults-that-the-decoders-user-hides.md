# Defaults that the decoder's own user hides

- **Topic:** Behind PostgreSQL

**The problem.** `ALTER ROLE app SET search_path` is common, and `app` is often the decoder's user. A session keeps only the
winning value of a setting, so the server's own is then in no row of `pg_settings`. 0.1.0 gave every login the decoder's path,
which can name the wrong table. [The first mend](230-the-sources-defaults.md) refused every query, even of `public.t`.

| Where to learn it | Verdict |
|---|---|
| `pg_db_role_setting` | Exact, if the database or all roles set it. Tried first |
| **`SHOW` on a physical replication connection** | Exact, even for the command line: `InitPostgres` returns before it reads any role's settings. It needs a `replication` line in `pg_hba.conf`. Tried second |
| **`pg_file_settings`, and else `boot_val`** | For a superuser. Tried last, and only if `postmaster.opts` does not name the setting. It takes an edit for the default before the server has reloaded it |
| `boot_val` alone | Wrong for `TimeZone` on nearly every server, since `initdb` writes that to the file |
| `pg_settings.sourcefile` | Shown only while the file's value wins |

The physical connection goes to the session's host, but takes no SQL, so it cannot be held to the server's start as others are.
`lc_monetary` is not learned: money is stored as the decoder's sessions print it, and another default would end each session.

**Where it stays hidden,** as for a plain user on a hosted service, a search path refuses only what depends on it. A bare name
that only `public` has can mean nothing else, so it is answered. The overrides list the names in `public` that another schema
shares: at most one entry for each relation there, however many tenants' schemas repeat it. Two guesses remain, both about
a path in the server's own files: that it has `public`, and does not put `pg_catalog` behind a namesake of a built-in object.

A hidden `TimeZone` still refuses every query, as in 0.1.0. Too many paths print or read a time for each to refuse by itself.
