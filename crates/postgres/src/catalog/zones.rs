//! Reads the history of each of the source's time zones. Zones' rules change several times a year, and two machines
//! seldom have the same edition of them, so replicas use the source's and not their own.
//!
//! PostgreSQL does not list a zone's changes, but only tells the offset at a given time. So we ask about the changes that we
//! know of, and at regular times besides. A change that we do not know of, and that is undone within weeks, would be missed.
//!
//! That is over a million questions. Most zones are the same in every edition, so the source first compares a digest of its
//! answers with what our own editions would say, and traces a zone's history only if they differ.

use std::collections::BTreeMap;

use freshet_types::settings::ZoneHistory;
use freshet_value::locale::known_changes;
use jiff::Timestamp;
use jiff::tz::{self, TimeZoneDatabase};
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::connection::{Connection, array};
use crate::{Interruption, Result};

/// In one round trip.
const ZONES_MAX: usize = 200;

/// The default is among them even if it is a rule, such as `UTC+3`, and not a name.
const NAMES: &str = "
    SELECT json_agg(name) FROM (
        SELECT name FROM pg_timezone_names WHERE name !~ '^(posix|right)/' UNION SELECT current_setting('TimeZone')
    ) AS names";

/// 1800, before any zone's first change. Times are seconds since 1970.
const START: i64 = -5_364_662_400;
const YEAR_1900: i64 = -2_208_988_800;
const YEAR_2000: i64 = 946_684_800;
const YEAR_2025: i64 = 1_735_689_600;
const YEAR_2040: i64 = 2_208_988_800;
const DAY: usize = 86_400;

#[derive(Deserialize)]
#[serde(untagged)]
enum Answer {
    /// The place, from 1, of the guess that was right.
    Guessed(usize),
    Traced(ZoneHistory),
}

/// What the source is asked about one zone.
struct Question {
    changes: Vec<i64>,
    /// The zone's history by this machine's rules, and by those in the binary if they differ.
    guesses: Vec<ZoneHistory>,
}

/// Changes the session's time zone. `default` is the database's, if that is known.
pub(crate) async fn read(sql: &mut Connection, default: Option<&str>) -> Result<BTreeMap<String, ZoneHistory>> {
    let set = |name: &str| format!("SET TIME ZONE {};", escape_literal(name));
    let grid = grid();
    let prepare = include_str!("zone-history.sql").replace("$GRID", &array(grid.iter().copied().map(timestamp)));
    sql.execute(&format!("{} SET plan_cache_mode = force_generic_plan; {prepare}", set(default.unwrap_or("UTC"))))
        .await?;
    let (names, mut zones, mut traced): (Vec<String>, _, _) = (sql.ask(NAMES).await?, BTreeMap::new(), 0);
    for names in names.chunks(ZONES_MAX) {
        let (mut questions, mut statements) = (Vec::new(), String::new());
        for name in names {
            let question = Question::about(name);
            let digests = array(question.guesses.iter().map(|guess| question.digest(guess, &grid)));
            statements += &format!("{} EXECUTE zone_history({}, {digests});", set(name), array(&question.changes));
            questions.push(question);
            // This task shares its thread with the stream.
            tokio::task::yield_now().await;
        }
        let answers: Vec<Answer> = sql.ask_each(&statements).await?;
        for ((name, question), answer) in names.iter().zip(questions).zip(answers) {
            traced += usize::from(matches!(answer, Answer::Traced(_)));
            let history = question.history(answer);
            let history =
                history.ok_or_else(|| Interruption::Reconnect(format!("a wrong answer about zone {name}")))?;
            zones.insert(name.clone(), history);
        }
    }
    tracing::debug!("the source has {} time zones, of which {traced} differ from ours", zones.len());
    Ok(zones)
}

/// The regular times: every six days from 2025 to 2040, where new rules appear, and less often from 1900 to the end of a
/// history. No zone has ever returned to an offset so soon.
fn grid() -> Vec<i64> {
    let mut grid = vec![START];
    grid.extend((YEAR_1900..=0).step_by(150 * DAY));
    grid.extend((0..=YEAR_2025).step_by(28 * DAY));
    grid.extend((YEAR_2025..=YEAR_2040).step_by(6 * DAY));
    grid.extend((YEAR_2040..=ZoneHistory::END).rev().step_by(150 * DAY));
    grid
}

fn timestamp(second: i64) -> Timestamp {
    Timestamp::from_second(second).expect("it is in the grid, or one of a zone's changes")
}

impl Question {
    fn about(name: &str) -> Question {
        let changes = Vec::from_iter(known_changes(name).range(START + 1..).copied());
        let history = |zone: tz::TimeZone| {
            let times = [START].into_iter().chain(changes.iter().copied());
            let mut offsets = Vec::from_iter(times.map(|at| (at, zone.to_offset(timestamp(at)).seconds())));
            offsets.dedup_by_key(|(_, east)| *east);
            ZoneHistory { offsets }
        };
        let editions = [tz::db().get(name), TimeZoneDatabase::bundled().get(name)];
        let mut guesses = Vec::from_iter(editions.into_iter().flatten().map(history));
        guesses.dedup();
        Question { changes, guesses }
    }

    /// What `zone-history.sql` computes if `guess` is right: the SHA-256 of the local times, as `array_send` writes them.
    fn digest(&self, guess: &ZoneHistory, grid: &[i64]) -> String {
        const TIMESTAMP_OID: i32 = 1114;
        let (dimensions, has_nulls, length, lower_bound) = (1, 0, (grid.len() + 2 * self.changes.len()) as i32, 1);
        let mut sent = [dimensions, has_nulls, TIMESTAMP_OID, length, lower_bound].map(i32::to_be_bytes).concat();
        let before_changes = self.changes.iter().map(|at| at - 1);
        for at in grid.iter().copied().chain(before_changes).chain(self.changes.iter().copied()) {
            let (_, east) = guess.offsets[guess.offsets.partition_point(|&(from, _)| from <= at) - 1];
            sent.extend_from_slice(&8_i32.to_be_bytes());
            sent.extend_from_slice(&((at + i64::from(east) - YEAR_2000) * 1_000_000).to_be_bytes());
        }
        Sha256::digest(sent).iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// `None` if the answer names a guess that was not made.
    fn history(self, answer: Answer) -> Option<ZoneHistory> {
        match answer {
            Answer::Guessed(place) => self.guesses.into_iter().nth(place.checked_sub(1)?),
            Answer::Traced(history) => Some(history),
        }
    }
}
