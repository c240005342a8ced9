//! The extension `ltree`: paths such as `top.science.physics`, and the patterns of `lquery`.

use std::ops::RangeInclusive;

use freshet_types::{SqlError, SqlResult, SqlState};

use crate::locale::Locale;

/// Every version takes labels and paths that are so long.
const LABEL_BYTES_MAX: usize = 255;
const LEVELS_MAX: usize = u16::MAX as usize;

/// One level of a pattern, such as `!a|b*{1,2}`.
struct Level<'a> {
    /// With none, any label fits.
    choices: Vec<&'a str>,
    is_negated: bool,
    repeats: RangeInclusive<usize>,
}

/// The labels of a path.
pub fn labels(path: &str) -> Vec<&str> {
    path.split('.').filter(|_| !path.is_empty()).collect()
}

/// Fails unless `path` is a valid literal.
pub fn check_path(path: &str, locale: &Locale) -> SqlResult<()> {
    let labels = labels(path);
    if labels.len() > LEVELS_MAX {
        return Err(SqlError::new(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            "number of ltree labels exceeds the maximum allowed",
        ));
    }
    labels.into_iter().try_for_each(|label| check_label(label, locale))
}

fn check_label(label: &str, locale: &Locale) -> SqlResult<()> {
    let is_allowed = |byte: u8| {
        byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-' && locale.conventions.major_version >= 16
    };
    if !label.is_ascii() || label.len() > LABEL_BYTES_MAX {
        Err(SqlError::unsupported("a literal label that is long, or is not in ASCII,"))
    } else if label.is_empty() || !label.bytes().all(is_allowed) {
        Err(SqlError::new(SqlState::SYNTAX_ERROR, "ltree syntax error"))
    } else {
        Ok(())
    }
}

/// Fails unless `pattern` is a valid literal, and is written as PostgreSQL prints it.
pub fn check_pattern(pattern: &str, locale: &Locale) -> SqlResult<()> {
    for text in pattern.split('.') {
        let level = Level::parse(text)?;
        level.choices.iter().try_for_each(|choice| check_label(choice.strip_suffix('*').unwrap_or(choice), locale))?;
        let printed = match (*level.repeats.start(), *level.repeats.end()) {
            (low, high) if low == high => format!("{{{low}}}"),
            (0, LEVELS_MAX) if level.choices.is_empty() => "*".into(),
            (0, LEVELS_MAX) => "{,}".into(),
            (0, high) => format!("{{,{high}}}"),
            (low, LEVELS_MAX) => format!("{{{low},}}"),
            (low, high) => format!("{{{low},{high}}}"),
        };
        if text.contains('{') && !text.ends_with(&printed) {
            return Err(SqlError::unsupported(format_args!("the level {text} of an lquery"))
                .with_hint(format!("End it in {printed}.")));
        }
    }
    Ok(())
}

/// The operator `~`. It takes time by the product of the two lengths.
pub fn matches(path: &str, pattern: &str, check: impl Fn() -> SqlResult<()>) -> SqlResult<bool> {
    let labels = labels(path);
    // For each number of labels, whether the levels so far can have taken that many.
    let mut reached = Vec::from_iter((0..=labels.len()).map(|count| count == 0));
    for level in pattern.split('.') {
        let (level, mut next) = (Level::parse(level)?, vec![false; reached.len()]);
        for start in (0..reached.len()).filter(|&start| reached[start]) {
            check()?;
            let fitting =
                labels[start..].iter().take(*level.repeats.end()).take_while(|label| level.fits(label)).count();
            (*level.repeats.start()..=fitting).for_each(|count| next[start + count] = true);
        }
        reached = next;
    }
    Ok(reached[labels.len()])
}

impl Level<'_> {
    fn parse(text: &str) -> SqlResult<Level<'_>> {
        let refusal = || SqlError::unsupported(format_args!("the level {text} of an lquery"));
        let count = |digits: &str, default| {
            if digits.is_empty() { Some(default) } else { digits.parse::<u16>().ok().map(usize::from) }
        };
        let (body, repeats) = match text.strip_suffix('}').and_then(|it| it.split_once('{')) {
            Some((body, counts)) => {
                let (low, high) = counts.split_once(',').unwrap_or((counts, counts));
                (body, count(low, 0).zip(count(high, LEVELS_MAX)).map(|(low, high)| low..=high))
            }
            None => (text, Some(if text == "*" { 0..=LEVELS_MAX } else { 1..=1 })),
        };
        let repeats = repeats.filter(|it| !it.is_empty() && !body.contains(['@', '%'])).ok_or_else(refusal)?;
        let choices = body.strip_prefix('!').unwrap_or(body).split('|').filter(|_| body != "*").collect();
        Ok(Level { choices, is_negated: body.starts_with('!'), repeats })
    }

    fn fits(&self, label: &str) -> bool {
        let fits = |choice: &&str| choice.strip_suffix('*').map_or(label == *choice, |start| label.starts_with(start));
        self.choices.is_empty() || self.choices.iter().any(fits) != self.is_negated
    }
}

/// The labels from `start` up to `end`, which count from zero.
pub fn part(path: &str, start: i64, end: i64) -> SqlResult<String> {
    let labels = labels(path);
    if !(0..labels.len() as i64).contains(&start) || end < start {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid positions"));
    }
    Ok(labels[start as usize..labels.len().min(end as usize)].join("."))
}
