//! Judges what replication rests on: that a table's rows are those in its own heap file, and that the
//! stream has every change of them. Extensions break that in four ways.
//!
//! | The table | How that is known |
//! |---|---|
//! | has another access method | `pg_class.relam` |
//! | has been distributed by Citus | `pg_dist_partition` lists it, or a table above it |
//! | may be compressed by TimescaleDB | `compression_settings` lists it, or a table above it |
//! | may be changed by `pg_surgery`, which logs only a page's image | It is installed, and the front end is `pgoutput` |
//!
//! Those two [registries](crate::system_catalog::rows::REGISTRIES) are written in the transaction that moves the
//! rows, so no replica shows that commit beside the emptied heap. If an extension lacks its registry, as
//! TimescaleDB did before 2.14, every table that it could have listed is set aside.

use std::collections::BTreeSet;

use super::Judging;
use super::choice::has_rows;
use crate::pgoutput::Oid;
use crate::schema::Obstacle;
use crate::system_catalog::rows::{CompressionSettings, PgClass, PgDistPartition, PgInherits};
use crate::system_catalog::{SystemTable, View, close};

const HEAP: Oid = 2;

/// What the installed extensions mean for all tables. Each must be judged again when this changes.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Extensions {
    citus: Registry,
    timescaledb: Registry,
    has_surgery: bool,
}

/// Whether an extension says which tables' rows it keeps.
#[derive(Clone, Copy, Default, PartialEq)]
enum Registry {
    #[default]
    NotInstalled,
    Followed,
    Missing,
}

impl Extensions {
    pub fn of(view: View) -> Extensions {
        let registry = |extension, table| match view.has_extension(extension) {
            false => Registry::NotInstalled,
            true if view.has_registry(table) => Registry::Followed,
            true => Registry::Missing,
        };
        Extensions {
            citus: registry("citus", SystemTable::PgDistPartition),
            timescaledb: registry("timescaledb", SystemTable::CompressionSettings),
            has_surgery: view.has_extension("pg_surgery"),
        }
    }
}

impl Judging<'_> {
    /// Why an extension may give this table other rows than its heap and the stream do.
    pub(super) fn obstacle_of_extensions(&self, class: &PgClass) -> Option<Obstacle> {
        let (view, Extensions { citus, timescaledb, has_surgery }) = (self.view, self.extensions());
        let lineage = || {
            let mut tables = BTreeSet::from([class.oid]);
            close(&mut tables, |oid| view.of::<PgInherits>(oid).iter().map(|link| link.inhparent).collect());
            tables.into_iter()
        };
        let may_be_hypertable = || {
            let has_kin = || lineage().len() > 1 || !view.children(class.oid).is_empty();
            class.relkind == b'r' && !class.relispartition && has_kin()
        };
        let (reason, remedy) = match (citus, timescaledb) {
            (Registry::Followed, _) if lineage().any(|oid| view.get::<PgDistPartition>(oid).is_some()) => {
                ("Citus keeps its rows in shards", "run undistribute_table on it, or exclude the table".into())
            }
            (Registry::Missing, _) => {
                ("Citus may keep its rows, and has no pg_dist_partition", "mend or drop that extension".into())
            }
            (_, Registry::Followed) if lineage().any(|oid| view.get::<CompressionSettings>(oid).is_some()) => (
                "TimescaleDB may keep its rows compressed",
                "decompress the hypertable and turn its compression off, or exclude it with its chunks".into(),
            ),
            (_, Registry::Missing) if may_be_hypertable() => (
                "this version of TimescaleDB does not say whether it keeps its rows compressed",
                "update that extension to 2.14 or later".into(),
            ),
            _ if has_rows(class) && class.relam != HEAP => (
                "its access method is not heap, so an extension stores its rows",
                format!("give {} the access method heap, or exclude it", self.name_of(class)),
            ),
            _ if has_rows(class) && has_surgery && !self.judge.rules.choices.reads_wal => (
                "pg_surgery is installed, and pgoutput sends none of its changes",
                "run DROP EXTENSION pg_surgery once the repair is done, or start the decoder with --read wal".into(),
            ),
            _ => return None,
        };
        Some(Obstacle { reason: reason.into(), remedy })
    }

    fn extensions(&self) -> Extensions {
        *self.extensions.get_or_init(|| Extensions::of(self.view))
    }
}
