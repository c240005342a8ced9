//! What a context knows of the source's functions: which are running, the types of their values, and
//! their parsed bodies. The crate `scalar` resolves and runs them.

pub mod column_types;
pub mod descriptor;
pub mod frame;
pub mod origin;
pub mod polling;
mod programs;
pub mod types;

pub use self::column_types::ColumnTypes;
pub use self::descriptor::{Descriptor, Member};
pub use self::frame::Frame;
pub use self::programs::{Program, Programs, SharedPrograms};
