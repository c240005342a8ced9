//! The services of a node that statements run on. None changes while a session lasts.

use std::sync::Arc;

use freshet_env::Random;
use freshet_net::credentials::Logins;
use freshet_net::status_report::ReceivedReport;
use freshet_types::database::Database;

use crate::activity::Activities;
use crate::engine::QueryEngine;
use crate::helpers::Helpers;
use crate::memory::Memory;
use crate::planner::Planner;
use crate::statistics::Statistics;

/// Every node that this one can hear of. It may block for a moment, while it asks.
pub type Cluster = Arc<dyn Fn() -> Vec<ReceivedReport> + Send + Sync>;

/// One session's handles on those services. Its contexts share them, so that copying a context touches
/// none of the counts of references that all the node's threads have in common.
pub struct Runtime {
    pub random: Arc<dyn Random>,
    pub database: Arc<dyn Database>,
    pub logins: Option<Arc<Logins>>,
    pub cluster: Cluster,
    pub query_engine: Arc<dyn QueryEngine>,
    pub helpers: Arc<Helpers>,
    pub memory: Arc<Memory>,
    pub activities: Activities,
    pub planner: Arc<dyn Planner>,
    pub statistics: Arc<Statistics>,
}

impl Runtime {
    /// These services, with no credentials, no other node and no other session.
    pub fn new(
        random: Arc<dyn Random>,
        database: Arc<dyn Database>,
        query_engine: Arc<dyn QueryEngine>,
        helpers: Arc<Helpers>,
        planner: Arc<dyn Planner>,
        memory: Arc<Memory>,
    ) -> Runtime {
        let (cluster, activities, statistics) = (Arc::new(Vec::new), Arc::new(Vec::new), Arc::default());
        Runtime {
            random,
            database,
            logins: None,
            cluster,
            query_engine,
            helpers,
            memory,
            activities,
            planner,
            statistics,
        }
    }
}
