//! A default of the source's that we would not act on. It refuses a session's queries until that sets another value.

use std::sync::Arc;

use freshet_sql::setting::switch;
use freshet_types::{SqlError, SqlState};

/// One such default.
#[derive(Clone)]
pub struct Unfollowed {
    pub refusal: Arc<SqlError>,
    /// The value that a replica behaves as though it had.
    supported: String,
}

impl Unfollowed {
    /// `problem` is what queries are refused with.
    pub fn new(problem: String, supported: String) -> Unfollowed {
        Unfollowed { refusal: Arc::new(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, problem)), supported }
    }

    /// Whether `value` is a spelling of the supported one.
    pub fn is_mended_by(&self, value: &str) -> bool {
        let is_switch = ["on", "off"].contains(&&*self.supported);
        value.eq_ignore_ascii_case(&self.supported) || is_switch && switch(value).ok() == switch(&self.supported).ok()
    }
}
