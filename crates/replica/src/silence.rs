//! The replica's side of a [vouch](freshet_stream::LatestVouch): behind PostgreSQL, it answers only
//! while a decoder has lately found all of its commits on the source.

use std::time::Duration;

use freshet_env::Moment;
use freshet_net::peer::{ProgressReport, Vouch};
use freshet_types::{SqlError, SqlResult, SqlState, Tip};

use crate::node::Node;

impl Node {
    /// Accepts the report's vouch if that covers `ours`, the end of all that the replica holds.
    pub fn hear_vouch(&self, report: &ProgressReport, made_after: Option<Moment>, ours: Tip) {
        if let (Some(vouch), Some(made_after)) = (&report.vouch, made_after)
            && vouch.covers(ours)
        {
            self.vouch.note(&*self.env.clock, vouch.clone(), made_after);
        }
    }

    /// A decoder gives a position only once it has caught up with the source, so that is a vouch
    /// too. A replica that has just become ready need not wait for a report.
    pub fn vouch_by_position(&self, position: Tip, asked: Moment) {
        if self.source_history.is_behind_postgres() {
            let vouch = Vouch { age: Duration::ZERO, terms: Vec::from_iter(position.term), through: position.lsn };
            self.vouch.note(&*self.env.clock, vouch, asked);
        }
    }

    /// In plain words, why a reader with this bound must be refused, if it must. Zero is no bound.
    pub fn silence_beyond(&self, bound: Duration) -> Option<String> {
        if bound.is_zero() || !self.source_history.is_behind_postgres() {
            return None;
        }
        let how_long = match self.vouch.age(&*self.env.clock) {
            Some(age) if age <= bound => return None,
            Some(age) => format!("for {} s", age.as_secs()),
            None => "yet".into(),
        };
        Some(format!("no decoder has confirmed {how_long} that the source still has this replica's commits"))
    }

    /// Fails with `57P03` if a session with this bound must not read.
    pub fn check_silence(&self, bound: Duration) -> SqlResult<()> {
        let Some(why) = self.silence_beyond(bound) else { return Ok(()) };
        let message = "this replica has had no word of its source for longer than max_source_silence allows";
        Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
            .with_detail(format!("The source may have been restored from a backup: {why}."))
            .with_hint("`freshet status` shows what is down. To read all the same, SET max_source_silence = 0."))
    }
}
