//! What becomes of a table whose key's index may be broken, although the catalog shows nothing.
//!
//! | The sign | The table |
//! |---|---|
//! | A replica's rows do not [add up](freshet_types::balance) | is copied, since the source may have been mended |
//! | They do not again, and the index has not been rebuilt since | is copied, and its index is distrusted |
//! | A [collation](crate::key_orders) of the key has changed | the same |
//! | They do not, although the copy has found each row in the index | is set aside |
//!
//! A distrusted index has [lapsed](crate::judge), as if it had been switched off, and so is no key
//! until `REINDEX`. Only the poller's judge learns of it, as that begins. So these steps end the session,
//! and void the catalog's checkpoints.

use std::collections::BTreeSet;

use freshet_types::TableId;
use freshet_types::settings::{CollationDefinition, DatabaseSettings};

use crate::catalog::{Catalog, Replicated, Rows};
use crate::pgoutput::Oid;
use crate::schema::Obstacle;
use crate::tables::table_mut;
use crate::{Interruption, Result, Translator};

impl Catalog {
    /// Each table whose key's index has been distrusted, and the file that the index had then.
    pub fn distrusted_files(&self) -> Vec<(Oid, u32)> {
        self.tables.iter().filter_map(|(&oid, table)| Some((oid, table.distrusted_key_file?))).collect()
    }

    /// The collations by which a new library on the source could break a table's key.
    pub fn collations_of_keys(&self) -> BTreeSet<Oid> {
        self.tables.values().flat_map(|table| &table.key_orders).map(|order| order.collation).collect()
    }
}

impl Translator {
    /// Takes a replica's word that these tables do not add up. After an error, the log must still be sent.
    pub fn take_miscounts(&mut self, ids: &BTreeSet<TableId>) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        // A replica repeats its word, so a table in transition can wait.
        let is_meant = |it: &&Replicated| ids.contains(&it.id) && it.rows == Rows::Current && it.transition.is_none();
        let mut distrusted = Vec::new();
        for oid in Vec::from_iter(self.log.catalog().tables.values().filter(is_meant).map(|table| table.schema.oid)) {
            let table = table_mut(&mut self.log, oid);
            let file = table.schema.key_history.file;
            if std::mem::replace(&mut table.miscounted_key_file, file) != file {
                self.tables.recopy(&mut self.log, oid, "a replica's rows of it do not add up".into());
            } else if table.schema.doubted_key().is_none() {
                distrusted.push(oid);
            } else {
                let obstacle = Obstacle {
                    reason: "its rows do not add up on a replica, so some may share a key".into(),
                    remedy: format!("delete any such rows, and run REINDEX TABLE {}", table.schema.name()),
                };
                self.tables.set_aside_until_written(&mut self.log, oid, obstacle);
            }
        }
        self.distrust(&distrusted, "a replica's rows of it still do not add up, so some may share a key")
    }

    /// Commits the source's settings, and [takes their collations](Translator::take_collations).
    pub fn take_settings(&mut self, settings: &DatabaseSettings) -> Result<()> {
        self.log.commit_settings(settings);
        self.take_collations(&settings.collations)
    }

    /// Distrusts each key whose collation is among these, and has changed. After an error, the log must still be sent.
    pub fn take_collations(&mut self, collations: &[CollationDefinition]) -> Result<()> {
        let reordered = self.log.learn_orders(collations);
        self.distrust(&reordered, "a collation of its key has changed, so its index must be rebuilt with REINDEX")
    }

    fn distrust(&mut self, tables: &[Oid], reason: &str) -> Result<()> {
        for &oid in tables {
            let table = table_mut(&mut self.log, oid);
            table.distrusted_key_file = table.schema.key_history.file;
            self.tables.recopy(&mut self.log, oid, reason.into());
            self.log.void_checkpoints();
        }
        match tables.len() {
            0 => Ok(()),
            count => Err(Interruption::Reconnect(format!("the keys of {count} of its tables must be judged again"))),
        }
    }
}
