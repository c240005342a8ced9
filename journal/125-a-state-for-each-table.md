# A state for each table, and where DDL lies in the stream

- **Topic:** Behind PostgreSQL

**Problem.** Nearly every change of schema ended the session and copied the whole database: 77 of Wagtail's and Django's 188
migrations did. One odd value stopped every table. Of 54 ordinary cases 13 flowed.

The difficulty is that `pgoutput` sends no DDL, and the catalog can be read only as it is *now*, while the stream is behind.

| Option | Why not |
|---|---|
| An event trigger that logs DDL | Needs a superuser, and a trigger that fails stops the application's migrations. |
| Place each change by the `xmin` of its catalog rows | That names the last writer only, and from 15 a transaction with no rows is not sent at all. |
| Hold back all commits until the stream has passed the change | One table's migration would stall every other, for as long as the decoder had been down. |
| Keep the check after the translator ([80](080-a-sentry-for-the-catalog.md)) | By then the commit has its position, and the only answer left is to end the session. |

None of these was built.

**Choice.** The poller reads a fingerprint of the catalog all the time, however far the stream lags, and keeps each reading's
snapshot and LSN. A change lies between the last reading without it and the first with it. For that stretch of the stream the
table is *altering*, and its queries wait. A commit is translated only once a reading sees its transaction, and that reading's
changes begin before it. The state is in the table's catalog row, so replicas need no new message.

The replicas' catalog is a function of the decoder's, and what is sent is the difference. So swapped names, dropped partitions
and truncations need no code of their own.

We thought of sparing the wait when a change shows nothing new, such as a `GRANT`. But two tables may have swapped names and
swapped back, so any change to a table's catalog rows counts.

**Measured,** on a machine that was busy with other work, so the times are upper bounds:

| Django 5.2 and Wagtail 8.1, 185 migrations one by one, beside 500 updates a second | 15 | 19 |
|---|--:|--:|
| Copies of all tables, after the first | 0 | 0 |
| Copies of one table, new ones included | 65 | 65 |
| Of those, for a column that may have been rewritten | 7 | 7 |
| Tables that differed, compared after each migration | 0 | 0 |
| Worst lag of an untouched table | 0.33 s | 0.33 s |

**Large catalogs.** At first any change had every schema read again, which with 3,000 partitions held all commits for 0.8 s.
Now each table has a digest, and only those that differ are read: 0.5 s. The fingerprint alone takes some 30 ms there, and so the
usual lag is 0.1 s. The decoder also keeps several copies of its catalog, and peaked at 177 MB. Both need work before
10,000 tables will do.

**A mistake found on paper.** After a reconnect the sender starts at the last commit that changed a row. A commit whose rows we
had dropped, because a copy included them, came after that and would have been applied a second time. Now it counts as a last commit too.
