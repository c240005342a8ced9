# What copies in ranges had left open

- **Topic:** Behind PostgreSQL

*Changes to code or to the manual that this entry describes are at `706dbbda`, and [were taken back](440-the-fourth-stage.md). Its fixes are back since.*

## They failed `VACUUM FULL` on the source

[PostgreSQL's bug](bugs/copy-can-fail-a-vacuum-full.md) needs a snapshot that is older than a rewrite's own, and that ends during it. With one snapshot, only a
rewrite that spanned the copy's end was at risk. With ranges, every rewrite beside a copy was. A test now holds a vacuum at a lock while a copy goes from 20% to 60%,
and it failed with "missing chunk".

| Option | |
|---|---|
| Begin no range during a rewrite | The harm is done by those that began before it |
| The reader waits before it ends its snapshot | A rewrite takes minutes or hours, and every reader would stand still |
| **One more connection imports the snapshot, and keeps it until the rewrite ends** | Built |

A reader looks for such a rewrite in the message that ends its snapshot, so that takes no round trip. The keeper lets go if anybody waits for a snapshot of ours, and after an hour.
The bug stays open for a snapshot that ends by a fault, for a piece that is given up, and for the making of a slot. The outside runs were not repeated to count what remains.

## Two ranges could share a position

[The position](323-ranges-in-the-store.md) was the transaction's id modulo the table's.

| Option | |
|---|---|
| Begin the table again once the stream has doubled its id | A failover of a young source does that, and would cost the kept ranges |
| Count the ranges, and let each begin at a position that spells its number | The count must be saved before each range begins |
| **The distance from the table's id, as a floating-point number of 32 bits** | Built |

The decoder leaves out enough positions before a range that its number differs from the last one's: none for the first 128 MB, and 128 kB after 10 TB. It needs no state.

## Smaller things

- **A second loss before the fresh copy had ended left a kept copy that gave `55006`.** No reader had seen any row of it. A store in which no table answers is no longer kept.
- **A node could end with no word:** on a signal during its start, on a second signal, and on an error that was a broken pipe. Each now says why. None explains
  the replica that vanished in `night::a_starved_replica…`, which had started. What remains is a signal that is not caught, which the harness now prints.
- **The store's model** has its old bound again for a table with no key. It now makes the folds due first.
- **An update between two `ALTER TABLE`s during a copy** is covered again. It costs no copy with `pgoutput`, or once the catalog comes from the WAL. Until then, with the WAL,
  it may cost any table one, since the replica identity could have been another. That has nothing to do with ranges, and the test allows that reason alone.
- **The wait for a fresh copy** (`16d802e9`) has a test, which was not run against the code before it.
- The scan that ends the copy of a busy table with TOASTed values still does not resume.
