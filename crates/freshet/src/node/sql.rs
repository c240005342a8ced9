//! The SQL port of a voter or a replica.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use freshet_env::{Env, Listener, Task};
use freshet_log::names::KeptNames;
use freshet_net::credentials::Credentials;
use freshet_server::SqlOptions;
use freshet_sql::indexes::Indexes;
use freshet_stream::role_names;
use freshet_types::database::Sessions;

use super::{LimitArgs, Node, NodeArgs};

/// It is bound, and its settings are checked, before the role touches its data.
pub struct SqlPort {
    env: Env,
    listener: Box<dyn Listener>,
    options: SqlOptions,
}

impl SqlPort {
    pub fn bind<R: Send + Sync + 'static>(
        node: &Node<R>,
        args: &NodeArgs,
        address: &str,
        limits: &LimitArgs,
        query_memory: ByteSize,
    ) -> anyhow::Result<SqlPort> {
        let options = SqlOptions {
            query_memory_bytes: query_memory.as_u64(),
            query_threads: std::thread::available_parallelism().map_or(1, usize::from),
            spill_dir: args.data.join("spill"),
            role_names: KeptNames::open(&node.env, args.data.join(role_names::FILE)).into(),
            is_salvage: false,
            indexes: None,
            cluster: node.monitor.for_sql(),
            statistics: node.monitor.statistics(),
            limits: limits.limits(),
            logins: node.credentials.as_ref().map(Credentials::logins).transpose()?,
        };
        Ok(SqlPort { env: node.env.clone(), listener: node.listen_for_clients(address)?, options })
    }

    /// Gives sessions this `max_source_silence` until they set their own.
    pub fn with_source_silence_max(mut self, bound: Duration) -> SqlPort {
        self.options.limits.source_silence_max = bound;
        self
    }

    /// Says whether the database is a kept copy of lost commits.
    pub fn with_salvage(mut self, is_salvage: bool) -> SqlPort {
        self.options.is_salvage = is_salvage;
        self
    }

    /// Lets queries use these indexes.
    pub fn with_indexes(mut self, indexes: Arc<Indexes>) -> SqlPort {
        self.options.indexes = Some(indexes);
        self
    }

    /// The names of the source's roles, past and present, that logins are held against.
    pub fn role_names(&self) -> Arc<KeptNames> {
        self.options.role_names.clone()
    }

    pub fn serve(self, sessions: Arc<dyn Sessions>) -> anyhow::Result<Task> {
        Ok(freshet_server::serve(&self.env, self.listener, sessions, self.options)?)
    }
}
