# The layout, and the field's own words

- **Topic:** The job, and the idea

**The problem.** Consensus, a columnar store and a second way to read PostgreSQL had nowhere to go. `sql` was a third of the
code, `log` held the simulated world, and `postgres` linked DataFusion for two functions. A maintainer who read the tree found
21 groups of files that imported each other, nine type names with several meanings each, and many words of our own coining.

**What we did.** [The tour's table](../docs/architecture.md#the-crates) is the result. Only places and names changed.

Five borders are not where we first drew them:

| First plan | Now | Why |
|---|---|---|
| `env` beside `types` | Above it | `Env` returns `Fault` and `Timestamp` |
| A node's status in `monitor` | In `net` | Each role fills in its part, and roles are below `monitor`. It is also sent between nodes. Diagnosis, gossip, metrics and the dashboard are in `monitor` |
| SQL functions in `value` | In `sql` | Some read the catalog and the session. Arithmetic, casts, comparisons and formats are in `value` |
| The CRC in `log` | In `types` | Links use it too, and `net` is beside `log` |
| `bench` a binary of its own | In `tools/`, but linked | `freshet bench` and `freshet demo` are commands that people use |

**Keeping it so.** A rule that is only written down had already decayed once. We considered the `wrappers` lists of
cargo-deny, but that tool is optional in `make test`, and they would be a second copy of the tour's table. So a test reads the
table itself. A second test parses each file, and follows a name through `pub use` to the file that defines it. It found 39
pairs of files that imported each other, in a tree from which some had been cleared by hand already.

**A surprise.** With credentials in `net`, every role came to link `serde_json`. Its `PartialEq` implementations broke
type inference in nine test assertions that compare with `[]`. They now name the type.
