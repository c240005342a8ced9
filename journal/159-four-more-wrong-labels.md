# Four more wrong labels

- **Topic:** Behind PostgreSQL

**Problem.** The proof that an enum's value was read under the right name ([150](150-a-hostile-administrator.md)) had been read only by its author.
A second reading listed what it assumes, and tried to break each assumption on a server of 15. All four attempts gave a wrong row, for good.

| It assumed | What breaks that | Mend |
|---|---|---|
| Only `CREATE TYPE` writes two labels in one statement | `ADD VALUE … AFTER` renumbers them all once there is no room between two, which hides an earlier swap | A first label is one that the same statement wrote as its type |
| A copy waits for the table's open writers, so it may forget which labels were written | A new partition's copy does not wait | It takes over what its parent remembers |
| For an array, it is enough to count the labels written so far | The stream lags, and the name is found in a later reading, on another label | One rule for values and arrays: in doubt if one label was written, and another may have been taken for it |
| A copy sees labels as its snapshot does | The source prints a label under its present name. Two swap, the rows are read, and one transaction renames both away | If two labels are written during a copy, it starts again |

The decoder does not remember whether a session's first reading is the first since all tables were copied, so it assumes so. Renaming two
labels while it is down therefore costs a copy. Doing so always would have been simpler, but a migration that respells all labels is common.

Each is a test in `between_readings.rs`. Two of them stop one of the source's processes, since pausing the decoder stops the readings, the
copy and the stream alike.

**Not tried.** The sender prints labels from a cache. We have only servers from after May 2025, since when PostgreSQL passes a commit's
invalidations on to the open transactions that it is decoding. An older one may print a former name for longer than the proof allows.
