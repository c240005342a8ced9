# A backup replays the growth of tables

- **Topic:** The primary
- **Outcome:** Each view is made while its tables are as wide as they were, so none is rewritten.

**The problem.** A view of the built-in primary's keeps the columns that its tables had, and a whole row in it has the later ones too. To save such a
view, the server rewrote its text, and put a subquery of the earlier columns in the place of each table that had grown. It had to tell a column from a whole row
by its name, so it was a second resolver of names. Each of three patches missed a scope, and two forms lost columns in silence.

| Option | Outcome |
|---|---|
| Resolve names in every scope | Not built. It would be a third binder, and a view with both `*` and a whole row has no such text at all |
| Save every doubtful view as a comment | Tried earlier. Nine ordinary views were lost |
| **Make each view while its tables are as wide as they were** | Chosen. The server's part shrinks from about 300 lines to 65, and three forms that used to be comments are saved |

The order in which views were made is not stored, only each one's widths. Any view that needs the narrowest form of all that it reads can go next
(`backup/history.rs`). A view that was replaced after its reader was made gets a stub first, which is dropped if the loading server refuses the real one.

**Costs.** `ADD COLUMN` evaluates a default once, so a later column whose default now fails makes the load fail, where `CREATE TABLE` passed. That is loud.
The choice of the next view is quadratic at worst, when every view reads a newer one.

Three tests asserted that a view could not be saved. Two now assert that it comes back, and the third uses a view that names a dropped table.
