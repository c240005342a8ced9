//! A standby changes timeline under its reader, when it or its primary is promoted. The stream must not pass the switch
//! before its source position has the new timeline, or the next session would take what follows for lost commits.

use freshet_types::Lsn;

use crate::connection::reopening::Reopener;
use crate::connection::{Connection, in_time, wal};
use crate::{Result, Source};

pub(crate) struct TimelineWatch {
    /// On a standby, where only a replication connection is told. With no sender to spare, a switch costs a fresh copy.
    replication: Option<Connection>,
    timeline: Option<u32>,
    /// The WAL up to here is known to be of that timeline, or of its ancestors.
    through: Lsn,
}

impl TimelineWatch {
    pub async fn start(sql: &mut Connection, source: &Source) -> Result<TimelineWatch> {
        let timeline = sql.ask(&format!("SELECT to_json({})", wal::PRIMARYS_TIMELINE)).await?;
        let replication = match timeline {
            Some(_) => None,
            None => Connection::for_replication(&source.server).await.ok(),
        };
        let replication = replication.map(|it| it.repeat_if_lost(Reopener::for_replication(&source.server)));
        Ok(TimelineWatch { replication, timeline, through: Lsn::ZERO })
    }

    /// One whose history has all the WAL up to `flushed`, which the source has reported.
    pub async fn through(&mut self, flushed: Lsn) -> Result<Option<u32>> {
        if let Some(replication) = self.replication.as_mut().filter(|_| flushed > self.through) {
            (self.timeline, self.through) = (Some(in_time(wal::identify(replication)).await?.timeline), flushed);
        }
        Ok(self.timeline)
    }
}
