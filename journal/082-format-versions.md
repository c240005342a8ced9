# Versions, and samples that hold them

- **Topic:** Logs and the stream
- **Superseded:** In part, by [240](240-values-that-can-grow.md), whose stored values can gain fields.

**Problem.** Every file and message carried a version, and it had never been raised. We started the newest build on the
folders of two older ones, all of "version 1":

| Written by | What happened |
|---|---|
| The tag `baseline` | The primary called its folder damaged. The replica called its own damaged too, and disowned its store. |
| A build from just before schemas | All three roles started, and an ordinary table was whole. Tables with quoted names, such as `"Up"`, had silently gone. |

We had hoped to keep the second readable. But its folders cannot be told from later ones, so both versions went to 2, and
1 is refused. Disk and wire have a number each, since a change to a message should cost nobody a folder.

**Options,** for noticing the next time:

| Option | Verdict |
|---|---|
| A round trip of each type | Passes however the bytes change. |
| A hash of the types' definitions | Not built: it would miss the change above, which altered a name's meaning and no type. |
| Build the last release in the test | Not built: there is none yet, and it would compile RocksDB and DataFusion again. |
| **Committed samples, on which real nodes start** | Chosen. They take about 130 kB, and the tests about 8 s. |

**Right answers are not enough.** A follower that cannot read a file takes it for damage, fills itself again, and then
answers rightly. So the test also demands that none did. The sample replica stopped in the middle of a job, which it can
finish only from its own staged rows and the sample decoder's spool.

**Nobody keeps a list.** Serde names an enum's variants, a record's tags are found by trying all 256, and the kinds of file
by telling the samples' story afresh. Each must have a sample.

**Can it fail?** We swapped two fields of a pulse, added a message, and swapped two fields of a replica's `copy` file. Each
failed one test; the last only as "the replica filled itself again". Minutes after it was added, the test also stopped at a
real change to bookmarks, which made version 3. And writing it showed that `freshet inspect --rows` failed on a
PostgreSQL decoder's folder.

**Not covered.** A member forgives a `claim` or `jumps` file that does not decode, so the test would too. The PostgreSQL sample
has no source, so its rows are checked by checksum and by `inspect`, and not by a query. Bulletins are JSON inside a message,
and have no sample of their own. No build reads two versions yet.
