# One `UPDATE` moved a row twice, and under `REPEATABLE READ` wrote a row that its snapshot lacked

**Fixed.**

- **Kind:** Lost data
- **How it showed:** a table had the keys 1 to 600 and 1001, and another transaction deleted 1001. `UPDATE … SET id = id + 1000`
  counted 601 rows and left row 1 at 2001. If the other had moved 1001, a `REPEATABLE READ` statement followed it with no error.
- **Cause:** the statement told its own write from an earlier statement's by comparing the row's bytes with its view's. If they
  differed, it followed the old row before it had looked at the isolation level.
- **Fix:** the write set notes where its changes ended when the last view was taken, as a position once they are in the store. A
  write after that is the statement's own. Meeting one where another transaction has removed the row that was seen is `40001`
  under `REPEATABLE READ`.
- **Test:** the story `tools/e2e/tests/stories/a_row_is_moved_once.txt`, on small and large transactions. Without the fix it
  gave `UPDATE 601` for PostgreSQL's `UPDATE 600`.
- **Cost:** none known.
- **Attack:** Random concurrent work, with one voter and with three, at both isolation levels, with savepoints and with transactions that are
  large from 300 bytes, moved keys onto one another. Every statement met each row exactly once.
