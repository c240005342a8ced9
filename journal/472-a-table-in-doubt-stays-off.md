# A table in doubt stays off

- **Topic:** Security

A table that had an excluded name only while nobody looked was kept off if it resembled an excluded one. Any other escaped, and a lookalike
that only got an owner was kept off for nothing.

| Rule | What goes wrong |
|---|---|
| Resemblance, as before | Both of those |
| Every new table whose row type was written after it was made | `pg_restore` makes a table and gives it an owner in two transactions. Behind `pgoutput`, tables would be excluded by chance. A key of all columns passed for a detachment |
| **The same, unless one table has held the excluded name all the time** | A restore beside a rotation, or beside an entry whose table is gone, still needs `--lift` |

Names are unique, and a rename or a move writes a table's row type. So a holder whose row type is as it was last seen proves that no other table
has had the name. Between sessions that is a third mark in the stream's protections. Between polls the poller's own rows tell.

A detachment leaves nothing on the parent, so it still goes by the parent's columns, which every partition has.

The cost is one query for each entry of `--exclude`, in a polled reading that finds a new table.

## Not mended

- A table that is made and renamed before the first copy has listed the tables is still caught only by its key's name. Without that list, every table
  that ever got an owner would be in doubt.
- A stream from 0.1.0 still has its own mode for row security. Deleting that would either stop every such cluster at its upgrade, or store rows that it
  has promised to keep off, to mend a leak that needs one job which writes a table and then enables row security.
