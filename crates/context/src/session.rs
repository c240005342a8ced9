//! What a statement inherits from its session: the user, the settings and the state of the transaction.

use std::sync::Arc;
use std::time::Duration;

use freshet_syntax::setting::{SettingChange, SettingValues};
use freshet_types::settings::SourceIdentity;
use freshet_types::{Lsn, SqlError, Timestamp};
use parking_lot::Mutex;

use crate::activity::Activity;
use crate::namespace::SearchPath;
use crate::system::{AwaitedMark, AwaitedPosition};
use crate::user::User;

/// A session, as one of its statements sees it. A function may change the user or a setting for its own body.
#[derive(Clone)]
pub struct SessionState {
    pub user: User,
    pub search_path: Arc<SearchPath>,
    /// `None` outside a session.
    pub settings: Option<Arc<dyn SettingValues>>,
    pub setting_changes: Arc<Mutex<Vec<SettingChange>>>,
    /// Why the session's queries are refused: it has a setting of the source's that we would not act on.
    pub unfollowed_setting: Option<Arc<SqlError>>,
    pub max_staleness: Option<Duration>,
    /// Zero is no bound.
    pub max_source_silence: Duration,
    /// The setting `confirm_waits`. Without it, a wait for a bare LSN asks nobody whose history that is.
    pub confirms_waits: bool,
    /// The setting `enable_nestloop`. Without it, what would be a short plan is run as a report.
    pub allows_nested_loops: bool,
    /// The setting `enable_indexscan`.
    pub allows_index_scans: bool,
    pub transaction_time: Timestamp,
    pub isolation: &'static str,
    pub read_only: bool,
    /// It may hold locks or portals that others are waiting for, so it must not wait for memory for ever.
    pub in_transaction: bool,
    /// Nor must it if its session has cursors that outlast their transactions.
    pub has_cursors: bool,
    /// The session's last commit, which its views must show even before it is acknowledged.
    pub after: Lsn,
    /// `None` unless the database follows PostgreSQL.
    pub source: Option<Arc<SourceIdentity>>,
    pub awaited_mark: Arc<AwaitedMark>,
    pub awaited_position: Arc<AwaitedPosition>,
    /// The session's own.
    pub activity: Arc<Activity>,
}

impl Default for SessionState {
    /// No user, and every setting at its default.
    fn default() -> SessionState {
        SessionState {
            user: User::default(),
            search_path: Arc::default(),
            settings: None,
            setting_changes: Arc::default(),
            unfollowed_setting: None,
            max_staleness: None,
            max_source_silence: Duration::ZERO,
            confirms_waits: true,
            allows_nested_loops: true,
            allows_index_scans: true,
            transaction_time: Timestamp::default(),
            isolation: "",
            read_only: false,
            in_transaction: false,
            has_cursors: false,
            after: Lsn::ZERO,
            source: None,
            awaited_mark: Arc::default(),
            awaited_position: Arc::default(),
            activity: Arc::default(),
        }
    }
}
