//! The words that every other crate speaks: positions, rows, schemas, changes and log records.
//!
//! Nothing here does I/O. The encodings in [`row`], [`key`], [`change`] and [`record`] are on disk and
//! on the wire alike. They may gain new tags, but old bytes must keep their meaning. All else that is
//! stored has a [`Format`].

pub mod access_paths;
pub mod balance;
pub mod cell;
pub mod change;
pub mod choices;
pub mod columnar;
pub mod comparison;
pub mod compression;
pub mod copy;
mod crc;
pub mod database;
pub mod decoder_catalog;
pub mod fault;
pub mod format;
pub mod frame;
pub mod history;
pub mod index;
pub mod intern;
mod intervals;
pub mod key;
mod labels;
pub mod memo;
pub mod mirror;
pub mod name;
pub mod name_list;
pub mod overrides;
pub mod partial;
pub mod partitions;
pub mod position;
pub mod protections;
pub mod record;
pub mod rights;
pub mod roles;
pub mod routine;
pub mod row;
pub mod run;
pub mod schema;
pub mod sequences;
pub mod settings;
pub mod showing;
mod sorted_bounds;
pub mod source_position;
pub mod sql_error;
pub mod sql_type;
pub mod table_state;
pub mod value;
pub mod wide;
pub mod wire;

pub use change::{Change, Checksum, Op};
pub use crc::{RunningCrc, crc32c};
pub use fault::{Fault, Malformed};
pub use format::{DISK_VERSION, DISK_VERSIONS_READ, Format, WIRE_VERSION};
pub use frame::{Frame, FrameBuilder};
pub use history::{Comparison, History, Term, Tip};
pub use intern::Interned;
pub use intervals::Intervals;
pub use key::KeyRange;
pub use labels::Labels;
pub use name::TableName;
pub use position::{DatabaseId, Epoch, Lsn, TableId, Timestamp, Xid};
pub use record::{Bookmark, Located, Progress, Record, RecoveryPoint, SourceCommit};
pub use run::Run;
pub use schema::{Column, Table, ViewQuery};
pub use source_position::{CommitRecord, Restart, SourcePosition};
pub use sql_error::{ErrorCause, ErrorObjects, SqlError, SqlResult, SqlState};
pub use sql_type::{Declared, EnumType, Limit, OidKind, OpaqueType, Times, Type, TypeFacts, TypeName};
pub use table_state::{RefusedColumn, TableState};
pub use value::{Interval, Numeric, Value};
pub use wide::WideRows;
