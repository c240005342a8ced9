# Rights of any size

- **Topic:** Behind PostgreSQL

The users of all schemas were one row. 7,500 schemas that 1,000 roles may use take 22 MB, a run holds 20, and the decoder panicked.

| Option | Verdict |
|---|---|
| Store each distinct list once | One role of its own for each tenant makes every list distinct |
| One row for each schema | A decoder does not know which rows an earlier session has left, and a stale one would grant a schema that takes the name |
| **Cut the value into rows of 1 MB** | A small value has the same bytes as before, and the roles and the changing objects get it too |

Each change of a schema still sends all of them.
