//! The decoder speaks for the source in `freshet verify`. It differs from [a node](freshet_stream::verify) in
//! two ways.
//!
//! It cannot show a commit of the asker's choosing. Only the snapshot of a new slot is known to be a prefix of the
//! WAL, so it makes one, and answers `VerifyAt` with the position that matches, and then the tables.
//!
//! And it sums each table whole, since the source does not sort keys as we do.

use freshet_net::peer::{Broken, Link, Message, Summed};
use freshet_stream::verify::PATIENCE;
use freshet_types::Lsn;
use freshet_types::change::positioned;

use super::Node;
use crate::source::catalog;
use crate::source::copy::{Copied, Copier, connect_at};
use crate::source::slot::SlotSnapshot;
use crate::translate::Replicated;
use crate::{Interruption, Result};

impl Node {
    pub(super) async fn answer_verify(&self, link: &mut Link) -> std::result::Result<(), Broken> {
        let released = *self.shell.stream()?.watch_released().borrow();
        link.sender.send(&Message::Position(released)).await?;
        match link.receiver.receive(PATIENCE).await? {
            Message::VerifyAt(_) => {}
            other => return Err(Broken::unexpected(&other)),
        }
        let (slot_snapshot, at, tables) = unless_hung_up(link, self.slot_snapshot()).await?;
        link.sender.send(&Message::Position(at)).await?;
        link.sender.send(&Message::Tables(tables.iter().map(Replicated::table).collect())).await?;
        loop {
            let table = match link.receiver.receive(PATIENCE).await? {
                Message::Sum(asked) if asked.table < tables.len() => &tables[asked.table],
                other => return Err(Broken::unexpected(&other)),
            };
            let summed = unless_hung_up(link, self.sum(&slot_snapshot, table)).await?;
            link.sender.send(&Message::Summed(summed)).await?;
        }
    }

    /// A snapshot of the source, the position that matches it, and the tables that replicas have there.
    async fn slot_snapshot(&self) -> Result<(SlotSnapshot, Lsn, Vec<Replicated>)> {
        let slot_snapshot = SlotSnapshot::take(&self.source).await?;
        let mut released = self.released.subscribe();
        let released = released.wait_for(|it| it.passed >= slot_snapshot.lsn).await.expect("the node holds the sender");
        let changing = || Interruption::Reconnect("its tables are changing; try again".into());
        let at = released.position_of(slot_snapshot.lsn).ok_or_else(changing)?;
        Ok((slot_snapshot, at, released.catalog.tables.values().cloned().collect()))
    }

    async fn sum(&self, SlotSnapshot { snapshot, source, .. }: &SlotSnapshot, table: &Replicated) -> Result<Summed> {
        let mut sql = connect_at(source, snapshot).await?;
        let definition = catalog::schemas(&mut sql, source, &[table.definition.oid]).await?.pop();
        let tables: Vec<_> = definition.map(|definition| Replicated::new(table.id, definition)).into_iter().collect();
        let (mut copy, mut summed) =
            (Copier::start(&self.shell.env, source, snapshot, &tables).await?, Summed::default());
        while let Some(copied) = copy.next().await? {
            if let Copied::Rows(run) = copied {
                summed.rows += positioned(Lsn::ZERO, &run.unpack()?).count() as u64;
                summed.checksum += run.checksum;
            }
        }
        Ok(summed)
    }
}

/// The source is not kept busy for an asker who has gone.
async fn unless_hung_up<T>(link: &mut Link, work: impl Future<Output = Result<T>>) -> std::result::Result<T, Broken> {
    tokio::select! {
        done = work => done.map_err(|why| Broken::Peer(why.to_string())),
        early = link.receiver.receive(PATIENCE) => Err(Broken::unexpected(&early?)),
    }
}
