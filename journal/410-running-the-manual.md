# Running the manual as a new user

- **Topic:** Testing

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md). Its fixes are back since.*

The physical WAL had become the default, and copies, rights and functions had changed, each with a few lines added to the manual.
Nobody had then read or run it whole. So its commands were run with `eb0381fa`, from the Debian package, unpacked outside the checkout.
Local servers stood in for the examples' hosts: PostgreSQL 15, with a user that is no superuser, and 18 for the standby.

## What was run

| Page | Run | Result |
|---|---|---|
| README | `scripts/dist`, both archives unpacked, `apt install --simulate`, the quick start | As written |
| Set up | Nodes by hand and from the packaged settings; two decoders; twelve replicas in three regions; a standby as the source, both ways; a promotion | As written. The promotion cost no copy, on 15 |
| Connecting | A service, a socket, `sslrootcert=system` | As written |
| Migrations | 16 migrations with the physical WAL, counting copies in the server's log; `source recopy`; `withdraw-at-once.sql` | One row of the table was too pessimistic |
| Operate, Recover | The views, paths and metrics; `verify`; a decoder's lost disk; a restore of the source, and `--salvage` | As written |
| Security | `certify`, `user set` and `remove`, `--source-passwords`, exclusions, row security | One rule was missing |
| SQL and its reference | Every example, some 60 stated refusals and differences, three encodings, `pg_dump` | Three statements were false |
| The built-in primary | Its quick start, three voters with credentials, `backup`, `voters`, `restore` | As written |
| Performance | `night.sh` on five systems and `application.sh`, at small sizes | As written |
| Upgrades | The `formats` tests, from 0.1.0's binary | Pass |

All 313 pairs of a command and a flag in 0.1.0's help are still there, as are its scripts and `make` targets.

**Not run:** the Docker and systemd commands, a real `apt install`, `cargo install --git`, the benchmarks at their stated sizes, the other scripts
of 0.1.0's benchmarks page, and `--lift` of an exclusion. Most timeouts and size limits were at best compared with the code's constants.

## What was false

- That losing the only decoder's disk costs a copy. It recovers from a replica.
- That a failover costs a copy before PostgreSQL 17, that the user must own the tables, and several costs to the source. Those hold only for `pgoutput`.
- That only short queries use indexes, that replicas lack materialized views, and that a cast cannot give a time a precision.
- That a login which is no role reads every table without row security. It reads no materialized view, and its error blamed a policy that did not exist.
  `pg_dump` as such a login fails on a table with row security.
- `source check` said that ranges and `tsvector` can only be selected.

## The known issues

Their tests behind PostgreSQL were run with `READ=wal OPEN_BUGS=fail`. Those that insist on `pgoutput` tell nothing that way, so five were tried directly with the
physical WAL, and none showed: `SET UNLOGGED`, an update after a dropped key, a lock on a row type, a long default, and a savepoint for each long value.
Eight issues now stand under "Only with `pgoutput`".

## The length

The README, the changelog and `docs/` went from 26,200 words to 25,100, against an aim of 20,000. Moving the built-in primary's SQL to its own page, and a changelog
for users, shortened what a reader behind PostgreSQL needs. But sentences that had been squeezed until they were riddles grew again, and what is left to cut is limits that still hold.

## The demo

`make demo` runs `application.sh` at a size that follows the cores. Both replicas could have followed one source at once, in half the time, but then neither's cost to the source would show.
It took 94 s on 32 cores at a load average over 100. There Freshet had less lag than the standby (1.4 s at worst, against 3.3) and slower queries (a median of 10 ms, against 2).
The likely cause, not checked, is that Linux shares a crowded processor by session, and each of PostgreSQL's processes is one.
