# Four crates of SQL, and one walk

- **Topic:** SQL

**The problem.** `sql` had 40,000 lines, and an import cycle of 75 files: none of them could be read or built without the others. Its shipped build took
631 s of processor time, and 16 of its 23 MB of machine code were copies of sqlparser's tree walk, one for each of 24 visitors. `query` had nine more.

## One walk

sqlparser's `Visit::visit` is generic in the visitor. `syntax::walk` compiles it for two adapters, which call any visitor through `dyn`. The entries are
not generic either, but a trait with one impl for each kind of root, or every crate that starts a walk would compile it again. The stack guards stay.

The ban on the generic entries was first put in the root's `clippy.toml`. That turned on the simulator's bans too, which `sql` has no reason to obey. So the crates that use sqlparser share a file of their own.

The shipped build's time after the change has not been measured, nor what a `dyn` call for each node costs a walk.

## The cycle

`Context` had 37 fields. Four of them named what lies far above it, and expressions reached plans through functions' bodies.

| The edge | How it was cut |
|---|---|
| A function's body is planned by `plan` | The traits `Planner` and `BodyPlan` |
| The catalog lists the computed system tables | `Planner::system_tables` |
| `Context` holds the shared plans | It holds a `dyn Planner`, and `Plans::of` downcasts that |
| A frame holds parsed bodies, and a view's context its literals, which have expressions | Both are `dyn Any` below `scalar` |

Each downcast has one maker and one reader. A type parameter on `Context` would have needed none, but would stand in every signature.

| Crate | Files in its largest cycle |
|---|--:|
| `sql`, before | 75 |
| `syntax` | none |
| `context` | 13 |
| `scalar` | 6 |
| `sql` | 7 |

Imports between a module and one inside it are not counted. The 13 are `Context`, its parts, and the traits and system tables that take one.

`namespace` was first put in `syntax`, which failed: `lookup` adds methods to its `Reference`. The locale stays beside the session and not in it, since each statement
has its own overrides there. `sql` passes the lower crates' modules on, so that `query` and `server` kept their paths.

The small functions that run for each row and now cross a crate's edge are marked `#[inline]`: `Expr::holds`, `OwnedScope::get`, `footprint` and `Frame::spend`.
They were chosen by reading. Short queries have not been timed since.

## `translate`'s cycle

The test's first catch was `balances`, which made a ring of seven files in `translate` one of eight. The whole ring hung on one edge: `catalog` took the enum
`Filling` from `copies`, which sends rows through the sequencer. With `Filling` in a file of its own, the crate has no cycle.
