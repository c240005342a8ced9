//! Where a table cannot be read [as its owner](crate::copy::as_owner), its planning has our user's own rights.
//!
//! Invariant: such a table is not queried if a recent look at the catalog shows that planning would run the code of a role that
//! lacks those rights. No lock that we can take keeps such code out after that look. So a user that can act as a superuser
//! does not query such a table at all, unless its owner can act as one too, or has no way to bring in code.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::Obstacle;
use tokio::time::Instant;

use crate::Result;
use crate::catalog::without_comments;
use crate::connection::Connection;

/// A look is good for this long, or for so many times as long as it took.
const GOOD_FOR_MIN: Duration = Duration::from_secs(1);
const GOOD_FOR_FACTOR: u32 = 20;

pub(crate) struct PlannedCode {
    pub obstacles: BTreeMap<Oid, Obstacle>,
    good_until: Instant,
}

impl PlannedCode {
    /// Outside a transaction, since the planner goes by the latest catalog, and not by a snapshot.
    pub async fn find(sql: &mut Connection) -> Result<PlannedCode> {
        let (began, mut obstacles) = (Instant::now(), BTreeMap::new());
        let mut keep = |(table, reason, remedy)| drop(obstacles.insert(table, Obstacle { reason, remedy }));
        let query = sql.of_own_objects(include_str!("planned-code.sql")).await?;
        sql.ask_rows_of_names(&query, &mut keep).await?;
        // These come last and so prevail, since the other remedy would not bring the table back.
        let may_bring_code = without_comments(include_str!("may-bring-code.sql"));
        sql.ask_rows_of_names(&include_str!("superuser.sql").replace("$MAY_BRING_CODE", &may_bring_code), keep).await?;
        Ok(PlannedCode { obstacles, good_until: Instant::now() + GOOD_FOR_MIN.max(began.elapsed() * GOOD_FOR_FACTOR) })
    }

    pub fn is_recent(&self) -> bool {
        Instant::now() < self.good_until
    }
}
