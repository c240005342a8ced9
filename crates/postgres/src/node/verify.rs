//! The decoder speaks for the source in `freshet verify`. It differs from [a node](freshet_stream::verify) in
//! two ways.
//!
//! It cannot show a commit of the asker's choosing. It takes [a snapshot](super::matched_snapshot), and
//! answers `VerifyAt` with the position that matches that, the position of its catalog, and the tables.
//!
//! And it sums each table whole, since the source does not sort keys as we do. If updates have grown one of its rows
//! beyond what a replica reads, or it has been rewritten since the snapshot, the answer is not a sum but that table alone, with the state that a copy would give it.

use freshet_net::peer::{Broken, Link, Message};
use freshet_stream::verify::{next_message, while_asked};
use freshet_translate::copies::Extent;
use freshet_translate::schema::{Attribute, TableSchema};
use freshet_translate::{Catalog, Replicated};
use freshet_types::{Table, TableState, Type};

use super::Node;
use super::matched_snapshot::Matched;
use crate::catalog::schemas_over_any_link;
use crate::connection::Connection;
use crate::copy::sum::schema_to_sum;
use crate::copy::{Copier, Failure, Site, Target};
use crate::slot::SlotSnapshot;
use crate::{Obstacle, Result, Source};

const READERS: usize = 4;

impl Node {
    pub(super) async fn answer_verify(&self, link: &mut Link) -> std::result::Result<(), Broken> {
        let released = *self.shell.stream()?.watch_released().borrow();
        link.sender.send(&Message::Position(released)).await?;
        match next_message(&mut link.receiver).await? {
            Message::VerifyAt(_) => {}
            other => return Err(Broken::unexpected(&other)),
        }
        let Matched { snapshot, at, catalog, catalog_at } = unless_hung_up(link, self.matched_snapshot()).await?;
        let tables: Vec<Table> = catalog.definitions();
        link.sender.send(&Message::Position(at)).await?;
        link.sender.send(&Message::Position(catalog_at)).await?;
        link.sender.send(&Message::Tables(tables.clone())).await?;
        loop {
            let table = match next_message(&mut link.receiver).await? {
                Message::Sum(asked) if asked.table < tables.len() => &tables[asked.table],
                other => return Err(Broken::unexpected(&other)),
            };
            let answer = unless_hung_up(link, self.sum(&snapshot, &catalog, table)).await?;
            link.sender.send(&answer).await?;
        }
    }

    async fn sum(
        &self,
        SlotSnapshot { snapshot, source, .. }: &SlotSnapshot,
        catalog: &Catalog,
        table: &Table,
    ) -> Result<Message> {
        let with_rows = catalog.tables.values().filter(|it| it.id == table.id && it.schema.can_stream());
        let both = |it: &Replicated| {
            [Target::planned(it.id, schema_to_sum(it)), Target::new(it.id, schema_to_sum(it), Extent::Table)]
        };
        let targets = with_rows.clone().flat_map(both).collect();
        let share_bytes = self.status.budget.share_bytes;
        let site = Site::new(self.shell.env.clone(), source.clone(), share_bytes, None);
        let skipped = |state| Ok(Message::Tables(vec![Table { state, ..table.clone() }]));
        let summed = match Copier::at(&site, snapshot, targets, READERS).sum(table).await? {
            Ok((summed, _)) => summed,
            Err(Failure::Unfit(Obstacle { reason, remedy })) => {
                return skipped(TableState::SetAside { reason, remedy });
            }
            Err(Failure::Altered(reason) | Failure::Passing(reason)) => return skipped(TableState::Copying { reason }),
        };
        for it in with_rows {
            if !has_same_types(source, &it.schema).await? {
                return skipped(TableState::Copying { reason: "one of its types is changing".into() });
            }
        }
        Ok(Message::Summed(summed))
    }
}

/// The source prints a value by its type as that is now, whatever the snapshot.
async fn has_same_types(source: &Source, then: &TableSchema) -> Result<bool> {
    let may_change =
        |it: &&Attribute| !it.is_left_out() && matches!(it.ty(), Type::Opaque(_)) && !it.type_parts.is_empty();
    let columns: Vec<_> = then.columns.iter().filter(may_change).collect();
    if columns.is_empty() {
        return Ok(true);
    }
    let schemas = schemas_over_any_link(&mut Connection::for_sql(&source.server).await?, source).await?;
    let now = schemas.iter().filter(|it| it.oid == then.oid).flat_map(|it| it.columns.iter());
    let is_unchanged = |then: &&Attribute| {
        now.clone()
            .any(|it| it.number == then.number && then.type_parts.iter().all(|part| it.type_parts.contains(part)))
    };
    Ok(columns.iter().all(is_unchanged))
}

/// The source is not kept busy for an asker who has gone.
async fn unless_hung_up<T>(link: &mut Link, work: impl Future<Output = Result<T>>) -> std::result::Result<T, Broken> {
    while_asked(link, work).await?.map_err(|why| Broken::Peer(why.to_string()))
}
