//! Holds a cluster to its promises from outside. [`Recorder`] runs SQL clients on every node and keeps
//! a [`History`] of what they sent and got back, while something else breaks the nodes. [`check`] then
//! judges that history, and asks the nodes nothing.
//!
//! The last thing that a transaction does before COMMIT is to draw a *ticket*: it adds one to a counter
//! whose row it then holds locked. Tickets therefore number the commits, in order and without gaps.
//! Every read includes the counter, so it names the one prefix of commits that it may show, and the
//! checker has nothing to search for: it replays the commits on a model, and compares.

mod check;
mod history;
mod model;
mod record;
mod statement;

pub use check::{Promise, Verdict, Violation, check};
pub use history::{Event, History, Tally};
pub use record::{Options, Recorder};
