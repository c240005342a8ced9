//! What became of the queries.

use std::collections::BTreeMap;
use std::fmt;

/// Of each kind of finding, only the shortest queries are kept: they say the most.
const EXAMPLES_MAX: usize = 25;
const REASONS_SHOWN: usize = 40;
pub const TIMED_OUT: &str = "57014";
pub const DENIED: &str = "42501";

/// What a replica may say in place of an answer: that it lacks something, that a table is not streaming, or that a limit is reached.
const REFUSALS: [&str; 6] = ["0A000", "55000", "55006", "53200", "54000", "54001"];

pub struct Failure {
    pub sqlstate: String,
    pub message: String,
}

impl Failure {
    /// Whether a value has caused it. Which rows an expression meets depends on the plan, so either side may have it alone.
    pub fn blames_data(&self) -> bool {
        // PostgreSQL finds a conflict of collations only when it compares two strings.
        ["21", "22", "42P22"].iter().any(|class| self.sqlstate.starts_with(class))
    }

    /// Whether a function or a constraint has raised it. Such an error may guard rows, so a replica must not answer instead.
    pub fn is_raised(&self) -> bool {
        ["P0", "23"].iter().any(|class| self.sqlstate.starts_with(class))
    }

    /// Whether a replica may give it for a query that the source answers.
    fn is_excused(&self) -> bool {
        REFUSALS.contains(&&*self.sqlstate) || self.blames_data() || self.is_raised()
    }
}

/// Fails if it is no error of the server's, but a lost connection.
impl TryFrom<tokio_postgres::Error> for Failure {
    type Error = tokio_postgres::Error;

    fn try_from(error: tokio_postgres::Error) -> Result<Failure, tokio_postgres::Error> {
        match error.as_db_error() {
            Some(error) => Ok(Failure { sqlstate: error.code().code().into(), message: error.message().into() }),
            None => Err(error),
        }
    }
}

pub enum Outcome {
    Same {
        has_rows: bool,
    },
    /// The source answered, and the replica gave an error.
    Refused(Failure),
    /// The source gave an error, so there is no right answer. The replica may have given one.
    Invalid {
        failure: Failure,
        is_answered: bool,
    },
    /// A function or a constraint raised the same error on both sides.
    Raised,
    /// The replica denied a table in a subquery that the source drops: `journal/bugs/dropped-subquery-needs-a-grant.md`.
    DeniedUnread,
    /// The source took too long or gave too many rows, so the replica was not asked.
    TooLarge,
    Wrong(String),
}

#[derive(Default)]
pub struct Tally {
    pub same: u64,
    /// Those of `same` whose answers were not empty.
    pub same_with_rows: u64,
    /// How many queries the replica ran to their end by row.
    pub by_row: u64,
    /// Those of `by_row` whose plans have an index.
    pub by_index: u64,
    /// And how many answers from a plan that was made before a migration were alike.
    pub same_from_kept_plans: u64,
    pub refused: u64,
    pub invalid: u64,
    /// Those of `invalid` that both sides denied to the session's role.
    pub denied: u64,
    /// Those of `invalid` for which both sides raised the same error.
    pub raised: u64,
    /// Those of `refused` that are of the open bug behind [`Outcome::DeniedUnread`].
    denied_unread: u64,
    pub too_large: u64,
    /// An internal error, one that blames a valid statement, or no answer in minutes.
    pub broken: u64,
    /// Other rows, names or types than the source's.
    pub wrong: u64,
    examples: Vec<(usize, String)>,
    refusals: Reasons,
    /// Why the source would not even plan a query that the replica answered.
    leniencies: Reasons,
}

/// How often each was met, and the shortest query that met it.
#[derive(Default)]
struct Reasons(BTreeMap<String, (u64, String)>);

impl Tally {
    /// `place` says how to get to the rows that `sql` was asked of.
    pub fn count(&mut self, outcome: Outcome, sql: &str, place: &str) {
        match outcome {
            Outcome::Same { has_rows } => {
                self.same += 1;
                self.same_with_rows += u64::from(has_rows);
            }
            Outcome::Raised => (self.invalid, self.raised) = (self.invalid + 1, self.raised + 1),
            Outcome::DeniedUnread => (self.refused, self.denied_unread) = (self.refused + 1, self.denied_unread + 1),
            Outcome::TooLarge => self.too_large += 1,
            Outcome::Wrong(detail) => {
                self.wrong += 1;
                self.keep_example(sql, place, detail);
            }
            Outcome::Refused(failure) if !failure.is_excused() => {
                self.broken += 1;
                self.keep_example(sql, place, format!("replica: {} {}", failure.sqlstate, failure.message));
            }
            Outcome::Refused(failure) => {
                self.refused += 1;
                self.refusals.count(&failure, sql);
            }
            Outcome::Invalid { failure, is_answered } => {
                self.invalid += 1;
                self.denied += u64::from(failure.sqlstate == DENIED);
                if is_answered && failure.sqlstate.starts_with("42") {
                    self.leniencies.count(&failure, sql);
                }
            }
        }
    }

    fn keep_example(&mut self, sql: &str, place: &str, detail: String) {
        self.examples.push((sql.len(), format!("{place}\n  {sql}\n  {detail}")));
        self.examples.sort();
        self.examples.truncate(EXAMPLES_MAX);
    }

    /// How many queries the source answered.
    pub fn valid(&self) -> u64 {
        self.same + self.refused + self.broken + self.wrong
    }

    pub fn passes(&self) -> bool {
        self.wrong == 0 && self.broken == 0
    }

    pub fn refused_percent(&self) -> f64 {
        100.0 * self.refused as f64 / self.valid().max(1) as f64
    }

    /// The commonest errors, each with an example.
    pub fn reasons(&self) -> String {
        format!("Refused:\n{}Answered, although the source would not:\n{}", self.refusals, self.leniencies)
    }
}

impl Reasons {
    fn count(&mut self, Failure { sqlstate, message }: &Failure, sql: &str) {
        // What is quoted, and what comes late, is mostly the query's own text.
        let gist: String = message.split('"').step_by(2).collect::<Vec<_>>().join("…").chars().take(70).collect();
        let (count, shortest) = self.0.entry(format!("{sqlstate} {gist}")).or_insert((0, sql.to_owned()));
        *count += 1;
        if sql.len() < shortest.len() {
            sql.clone_into(shortest);
        }
    }
}

impl fmt::Display for Reasons {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut reasons: Vec<_> = self.0.iter().collect();
        reasons.sort_by_key(|(_, (count, _))| std::cmp::Reverse(*count));
        let mut shown = reasons.into_iter().take(REASONS_SHOWN);
        shown.try_for_each(|(reason, (count, sql))| writeln!(f, "{count:8}  {reason}\n            {sql}"))
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.examples.iter().try_for_each(|(_, example)| writeln!(f, "{example}"))?;
        let Tally { same, same_with_rows, refused, invalid, too_large, broken, wrong, .. } = self;
        write!(
            f,
            "The source answered {} queries; it failed {invalid} more, and {too_large} were too large. ",
            self.valid()
        )?;
        write!(f, "The replica answered {same} alike ({same_with_rows} with rows), ")?;
        write!(f, "refused {refused} ({:.1}%), broke on {broken}, and got {wrong} wrong.", self.refused_percent())?;
        if self.denied > 0 {
            write!(f, " Both denied {}.", self.denied)?;
        }
        if self.denied_unread > 0 {
            write!(
                f,
                " It denied {} for a table that the source never reads, which is a known issue.",
                self.denied_unread
            )?;
        }
        if self.raised > 0 {
            write!(f, " Both raised {}.", self.raised)?;
        }
        if self.by_row > 0 {
            let Tally { by_row, by_index, same_from_kept_plans, .. } = self;
            write!(
                f,
                " It ran {by_row} by row, {by_index} of them by an index, and answered {same_from_kept_plans} alike from kept plans."
            )?;
        }
        Ok(())
    }
}
