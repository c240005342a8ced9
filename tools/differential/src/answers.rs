//! Whether two answers are the same. They must be so to the letter, except where SQL leaves the choice open.
//!
//! Some values have *twins*: they are equal, but look different, as `1.5` and `1.50` do. A group, a `max` or a LIMIT may
//! show either, and ORDER BY may put either first. There, and only there, twins are taken for each other.

use std::sync::LazyLock;

use regex::Regex;
use serde::Deserialize;

pub type Row = Vec<Option<String>>;

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Twins {
    /// `1.5` and `1.50`, or `0` and `-0`.
    Zeros,
    /// Trailing spaces.
    Padding,
    Case,
    /// `1 day` and `24:00:00`.
    Units,
}

/// How far a column may differ.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leeway {
    /// Twins may change places in the order, but the same ones must be there.
    Order(Option<Twins>),
    /// Any twin may stand for another.
    Choice(Option<Twins>),
    /// A float that was worked out in another order. The rows are sorted by other columns.
    Rounding,
}

#[derive(Clone)]
pub struct Expectation {
    pub columns: Vec<Leeway>,
    pub is_ordered: bool,
}

impl Expectation {
    /// The first pair of rows that differ. One is missing if its answer is shorter.
    pub fn first_difference(&self, source: &[Row], replica: &[Row]) -> Option<[Option<Row>; 2]> {
        let sorted = [source, replica].map(|rows| {
            let mut rows = self.normalized(rows, false);
            rows.sort();
            rows
        });
        let in_order = || self.compare([source, replica].map(|rows| self.normalized(rows, true)));
        self.compare(sorted).or_else(|| self.is_ordered.then(in_order)?)
    }

    fn normalized(&self, rows: &[Row], in_order: bool) -> Vec<Row> {
        let cell = |(value, leeway): (&Option<String>, &Leeway)| match leeway {
            Leeway::Choice(Some(twins)) => value.as_deref().map(|value| twins.canonical(value)),
            Leeway::Order(Some(twins)) if in_order => value.as_deref().map(|value| twins.canonical(value)),
            _ => value.clone(),
        };
        rows.iter().map(|row| row.iter().zip(&self.columns).map(cell).collect()).collect()
    }

    fn compare(&self, [source, replica]: [Vec<Row>; 2]) -> Option<[Option<Row>; 2]> {
        let same_cell = |((left, right), leeway): ((&Option<String>, &Option<String>), &Leeway)| {
            left == right || *leeway == Leeway::Rounding && left.as_ref().zip(right.as_ref()).is_some_and(are_close)
        };
        let same = |[left, right]: &[Option<&Row>; 2]| {
            let Some((left, right)) = left.zip(*right) else { return false };
            left.len() == right.len() && left.iter().zip(right).zip(&self.columns).all(same_cell)
        };
        let mut pairs = (0..source.len().max(replica.len())).map(|index| [source.get(index), replica.get(index)]);
        pairs.find(|pair| !same(pair)).map(|pair| pair.map(Option::<&Row>::cloned))
    }
}

fn are_close((left, right): (&String, &String)) -> bool {
    let (Ok(left), Ok(right)) = (left.parse::<f64>(), right.parse::<f64>()) else { return false };
    left.is_finite() && (left - right).abs() <= 1e-9 * left.abs().max(1.0)
}

impl Twins {
    /// The same for all twins of a value.
    fn canonical(self, value: &str) -> String {
        static TRAILING_ZEROS: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"\.0+\b|(\.\d*[1-9])0+\b").expect("the pattern is valid"));
        match self {
            Twins::Zeros if value == "-0" => "0".to_owned(),
            Twins::Zeros => TRAILING_ZEROS.replace_all(value, "$1").into_owned(),
            Twins::Padding => value.trim_end_matches(' ').to_owned(),
            Twins::Case => value.to_lowercase().replace('ς', "σ").replace("i\u{307}", "i"),
            Twins::Units => microseconds(value).map_or(value.to_owned(), |length| format!("{length} µs")),
        }
    }
}

/// The length of an interval such as `1 year -3 days +04:05:06.7`, as comparisons reckon it.
fn microseconds(interval: &str) -> Option<i128> {
    const DAY: i128 = 86_400_000_000;
    let (mut words, mut total) = (interval.split(' '), 0);
    while let Some(word) = words.next() {
        total += match word.trim_start_matches(['-', '+']).split(':').collect::<Vec<_>>()[..] {
            [hours, minutes, seconds] => {
                let minutes = hours.parse::<i128>().ok()? * 60 + minutes.parse::<i128>().ok()?;
                let length = minutes * 60_000_000 + (seconds.parse::<f64>().ok()? * 1e6).round() as i128;
                if word.starts_with('-') { -length } else { length }
            }
            _ => {
                let days = match words.next()?.trim_end_matches('s') {
                    "year" => 360,
                    "mon" => 30,
                    "day" => 1,
                    _ => return None,
                };
                word.parse::<i128>().ok()? * days * DAY
            }
        };
    }
    Some(total)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn differ(leeway: Leeway, is_ordered: bool, source: &[&str], replica: &[&str]) -> bool {
        let rows = |values: &[&str]| values.iter().map(|value| vec![Some(value.to_string())]).collect::<Vec<_>>();
        Expectation { columns: vec![leeway], is_ordered }.first_difference(&rows(source), &rows(replica)).is_some()
    }

    #[test]
    fn twins_may_change_places_but_stand_for_each_other_only_where_there_is_a_choice() {
        let (order, choice) = (Leeway::Order(Some(Twins::Zeros)), Leeway::Choice(Some(Twins::Zeros)));
        assert!(!differ(order, true, &["1.5", "1.50"], &["1.50", "1.5"]));
        assert!(differ(order, true, &["1.5"], &["1.50"]));
        assert!(!differ(choice, true, &["1.5", "10"], &["1.50", "10.0"]));
        assert!(differ(choice, true, &["10"], &["1"]));
        assert!(!differ(Leeway::Choice(Some(Twins::Units)), true, &["1 mon -1 days"], &["696:00:00"]));
        assert!(differ(Leeway::Choice(Some(Twins::Units)), true, &["1 day"], &["-24:00:00"]));
    }

    #[test]
    fn order_counts_only_if_it_was_asked_for_and_repeats_always_do() {
        let exact = Leeway::Order(None);
        assert!(!differ(exact, false, &["a", "B"], &["B", "a"]));
        assert!(differ(exact, true, &["a", "B"], &["B", "a"]));
        assert!(differ(exact, false, &["a", "a"], &["a"]));
    }

    #[test]
    fn rounding_excuses_only_the_last_digits() {
        assert!(!differ(Leeway::Rounding, false, &["0.30000000000000004"], &["0.3"]));
        assert!(differ(Leeway::Rounding, false, &["NaN"], &["0"]));
        assert!(differ(Leeway::Rounding, false, &["Infinity"], &["0"]));
    }
}
