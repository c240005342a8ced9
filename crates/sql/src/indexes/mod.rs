//! What the indexes of a replica mean. The store [keeps their entries](freshet_types::index), and
//! short plans search them.
//!
//! ```text
//! choices   which indexes this node keeps      part         a B-tree's entries
//! bind      a definition's meaning, and id     tokens       an inverted index's entries
//! kept      from a row to its entries          statistics   how many rows share a key
//! node      every table's indexes              state        what an operator is told of each
//! restore   from an entry back to values       grams, spans the tokens of texts, and of ranges
//! carried   the columns of INCLUDE
//! ```

mod bind;
mod carried;
mod choices;
mod detached;
mod grams;
mod kept;
mod node;
mod part;
mod restore;
mod spans;
mod state;
mod statistics;
mod tokens;

pub use self::choices::{AddedIndex, IndexChoices, IndexPattern};
pub(crate) use self::grams::{Grams, fold};
pub(crate) use self::kept::{KeptIndex, Kind};
pub use self::node::Indexes;
pub(crate) use self::node::TableIndexes;
pub(crate) use self::part::{Appended, Form, Part, Tokens};
pub(crate) use self::restore::is_exact;
pub(crate) use self::spans::Span;
pub(crate) use self::state::IndexState;
pub(crate) use self::statistics::rows_within;
pub(crate) use self::tokens::Tokenizer;
