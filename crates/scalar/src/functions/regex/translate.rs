//! From PostgreSQL's regular expressions to the regex crate's. Classes of characters and the other cases of letters are
//! spelled out, as the collation has them. What has no equal there, such as a back reference, is refused.

use std::fmt::Write;
use std::iter::Peekable;
use std::str::Chars;

use freshet_types::settings::CollationProvider;
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::locale::{CharacterClass, Collation};

/// A class of all Unicode's letters takes about 15 kB.
const TRANSLATED_BYTES_MAX: usize = 2 << 20;
/// PostgreSQL's limit on the bounds of a repetition.
const REPEATS_MAX: u32 = 255;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Flags {
    ignores_case: bool,
    /// `.` and `[^x]` do not match a newline.
    stops_at_lines: bool,
    /// `^` and `$` match beside one.
    anchors_at_lines: bool,
}

impl Flags {
    /// Passes over `g`, which is the caller's to act on.
    pub fn with(mut self, letters: &str) -> SqlResult<Flags> {
        for letter in letters.chars() {
            match letter {
                'i' | 'c' => self.ignores_case = letter == 'i',
                'n' | 'm' | 'p' | 'w' | 's' => {
                    (self.stops_at_lines, self.anchors_at_lines) = ("nmp".contains(letter), "nmw".contains(letter));
                }
                'g' | 't' => {}
                _ => return Err(SqlError::unsupported(format_args!("the regular expression option \"{letter}\""))),
            }
        }
        Ok(self)
    }
}

#[derive(Default)]
pub struct Translation {
    pub pattern: String,
    /// It has classes as the collation gave them, which must be checked against each text.
    pub uses_classes: bool,
    /// It has the crate's idea of where words end, which must be checked too.
    pub uses_words: bool,
    pub has_alternatives: bool,
    /// For each quantifier that has a preference, whether it is for the shorter match.
    pub lazy: Vec<bool>,
    /// A group has a quantifier.
    pub repeats_group: bool,
    /// How many capture. The crate drops one that is repeated no times.
    pub groups: usize,
    /// One that captures is within other parentheses, which the crate may drop, but which to PostgreSQL are a piece.
    pub nests_group: bool,
}

struct Translator<'a> {
    rest: Peekable<Chars<'a>>,
    flags: Flags,
    collation: Option<&'a Collation>,
    out: Translation,
    refusal: SqlError,
    /// How many parentheses are open.
    depth: isize,
}

/// With no collation, only ASCII has case and classes.
pub fn translate(pattern: &str, mut flags: Flags, collation: Option<&Collation>) -> SqlResult<Translation> {
    let (refusal, mut body) = (refusal(pattern), pattern);
    if let Some((letters, rest)) = pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'))
        && letters.starts_with(|first: char| first.is_ascii_lowercase())
    {
        (flags, body) = (flags.with(letters)?, rest);
    }
    let mut translator =
        Translator { rest: body.chars().peekable(), flags, collation, out: Translation::default(), refusal, depth: 0 };
    translator.pattern().map(|()| translator.out)
}

pub fn refusal(pattern: &str) -> SqlError {
    SqlError::unsupported(format_args!("the regular expression \"{pattern:.80}\""))
}

impl Translator<'_> {
    fn push(&mut self, text: &str) {
        self.out.pattern.push_str(text);
    }

    fn take(&mut self, wanted: char) -> bool {
        self.rest.next_if_eq(&wanted).is_some()
    }

    fn next(&mut self) -> SqlResult<char> {
        self.rest.next().ok_or_else(|| self.refusal.clone())
    }

    fn pattern(&mut self) -> SqlResult<()> {
        let (mut may_repeat, mut after_group) = (false, false);
        while let Some(next) = self.rest.next() {
            let is_bound = next == '{' && self.rest.peek().is_some_and(char::is_ascii_digit);
            let is_atom = match next {
                _ if is_bound || "*+?".contains(next) => {
                    if !may_repeat {
                        return Err(self.refusal.clone());
                    }
                    self.out.repeats_group |= after_group;
                    self.quantifier(next).map(|()| false)?
                }
                '(' | '|' | '^' | '$' => self.structure(next).map(|()| false)?,
                '\\' if let Some(constraint) = self.rest.next_if(|it| "AZmMyY".contains(*it)) => {
                    self.constraint(constraint);
                    false
                }
                _ => self.atom(next).map(|()| true)?,
            };
            self.depth += isize::from(next == '(') - isize::from(next == ')');
            (may_repeat, after_group) = (is_atom, next == ')');
            if self.out.pattern.len() > TRANSLATED_BYTES_MAX {
                return Err(self.refusal.clone());
            }
        }
        Ok(())
    }

    fn structure(&mut self, next: char) -> SqlResult<()> {
        let text = match next {
            '(' if self.take('?') => Some("(?:").filter(|_| self.take(':')).ok_or_else(|| self.refusal.clone())?.into(),
            '^' | '$' if self.flags.anchors_at_lines => format!("(?m:{next})"),
            _ => next.to_string(),
        };
        self.out.has_alternatives |= next == '|';
        self.out.nests_group |= text == "(" && self.depth > 0;
        self.out.groups += usize::from(text == "(");
        self.push(&text);
        Ok(())
    }

    fn quantifier(&mut self, first: char) -> SqlResult<()> {
        let mut text = first.to_string();
        while first == '{' && !text.ends_with('}') {
            text.push(self.next()?);
        }
        let is_fitting = |bound: &str| bound.is_empty() || bound.parse().is_ok_and(|it: u32| it <= REPEATS_MAX);
        if first == '{' && !text[1..text.len() - 1].split(',').all(is_fitting) {
            return Err(self.refusal.clone());
        }
        let is_lazy = self.take('?');
        if first != '{' || text.contains(',') {
            self.out.lazy.push(is_lazy);
        }
        self.push(&(text + if is_lazy { "?" } else { "" }));
        Ok(())
    }

    fn constraint(&mut self, letter: char) {
        let text = match letter {
            'A' => return self.push("\\A"),
            'Z' => return self.push("\\z"),
            'm' => "\\b{start}",
            'M' => "\\b{end}",
            'y' => "\\b",
            _ => "\\B",
        };
        self.out.uses_words = true;
        self.push(text);
    }

    fn atom(&mut self, next: char) -> SqlResult<()> {
        match next {
            ')' => self.push(")"),
            '.' => self.push(if self.flags.stops_at_lines { "[^\\n]" } else { "(?s:.)" }),
            '[' => self.brackets()?,
            _ => {
                self.push("[");
                if let Some(only) = self.member(next)? {
                    self.range(only, only)?;
                }
                self.push("]");
            }
        }
        Ok(())
    }

    fn brackets(&mut self) -> SqlResult<()> {
        let is_negated = self.take('^');
        self.push(match (is_negated, self.flags.stops_at_lines) {
            (true, true) => "[^\\n",
            (true, false) => "[^",
            (false, _) => "[",
        });
        loop {
            let next = self.next()?;
            let first = match (next, self.rest.peek()) {
                ('[', Some(':')) => {
                    let name: String = self.rest.by_ref().take_while(|it| *it != ']').collect();
                    let name = name[1..].strip_suffix(':').ok_or_else(|| self.refusal.clone())?;
                    self.class(name).map(|()| None)?
                }
                ('[', Some('.' | '=')) => return Err(self.refusal.clone()),
                _ => self.member(next)?,
            };
            let mut ahead = self.rest.clone();
            match (first, ahead.next() == Some('-') && ahead.next() != Some(']')) {
                (Some(first), true) => {
                    let next = self.rest.nth(1).filter(|it| *it != '[').ok_or_else(|| self.refusal.clone())?;
                    let last = self.member(next)?.ok_or_else(|| self.refusal.clone())?;
                    self.range(first, last)?;
                }
                (Some(only), false) => self.range(only, only)?,
                (None, true) => return Err(self.refusal.clone()),
                (None, false) => {}
            }
            if self.take(']') {
                self.push("]");
                return Ok(());
            }
        }
    }

    /// The character that begins with `next`, or `None` for a class, which has then been written.
    fn member(&mut self, next: char) -> SqlResult<Option<char>> {
        if next != '\\' {
            return Ok(Some(next));
        }
        let escaped = self.next()?;
        let class = match escaped {
            'd' | 'D' => "digit",
            's' | 'S' => "space",
            'w' | 'W' => "word",
            'u' => {
                let code = u32::from_str_radix(&self.rest.by_ref().take(4).collect::<String>(), 16);
                return code.ok().and_then(char::from_u32).map(Some).ok_or_else(|| self.refusal.clone());
            }
            _ if escaped.is_ascii() && !escaped.is_ascii_alphanumeric() => return Ok(Some(escaped)),
            _ => {
                let known = "tnrfvabeB".chars().zip("\t\n\r\x0c\x0b\x07\x08\x1b\\".chars()).find(|it| it.0 == escaped);
                return known.map(|(_, meant)| Some(meant)).ok_or_else(|| self.refusal.clone());
            }
        };
        self.push(if escaped.is_ascii_uppercase() { "[^" } else { "[" });
        self.class(class)?;
        self.push("]");
        Ok(None)
    }

    fn write_range(&mut self, first: char, last: char) {
        write!(self.out.pattern, "\\x{{{:x}}}-\\x{{{:x}}}", first as u32, last as u32).expect("it is memory");
    }

    fn range(&mut self, first: char, last: char) -> SqlResult<()> {
        const CASED_RANGE_MAX: u32 = 1000;
        if !self.flags.ignores_case || first != last {
            self.write_range(first, last);
        }
        if !self.flags.ignores_case {
            return Ok(());
        }
        if (last as u32).saturating_sub(first as u32) > CASED_RANGE_MAX {
            return Err(self.refusal.clone());
        }
        for letter in first..=last {
            let text = letter.to_string();
            let cases = match self.collation {
                // Under ICU, `pg_wc_tolower` knows no locale. The collation only vouches for the version of Unicode.
                Some(collation) if collation.definition().provider == CollationProvider::Icu => {
                    collation.lower(&text).map(|_| [text.to_lowercase(), text.to_uppercase()])?
                }
                Some(collation) => [collation.lower(&text)?, collation.upper(&text)?],
                None => [text.to_ascii_lowercase(), text.to_ascii_uppercase()],
            };
            for case in cases {
                // PostgreSQL changes one character into one, which ICU's functions of strings may not.
                let case = case.parse().map_err(|_| self.refusal.clone())?;
                self.write_range(case, case);
            }
        }
        Ok(())
    }

    fn class(&mut self, name: &str) -> SqlResult<()> {
        let base = match name {
            "word" => "alnum",
            "upper" | "lower" if self.flags.ignores_case => "alpha",
            _ => name,
        };
        self.push(if name == "word" { "_" } else { "" });
        match (CharacterClass::ALL.into_iter().find(|class| class.name() == base), self.collation) {
            (Some(class), Some(collation)) => {
                collation.class(class)?.iter().for_each(|range| self.write_range(*range.start(), *range.end()));
                self.out.uses_classes = true;
            }
            (None, _) if name == "cntrl" => self.push("\\x00-\\x1f\\x7f-\\x9f"),
            (None, _) if !matches!(name, "ascii" | "blank" | "xdigit") => return Err(self.refusal.clone()),
            _ => self.push(&format!("[:{base}:]")),
        }
        Ok(())
    }
}

/// The regular expression that a pattern of SIMILAR TO stands for.
pub fn of_similar(pattern: &str, escape: Option<char>) -> SqlResult<String> {
    let (mut regex, mut in_brackets, mut rest) = (String::from("^(?:"), false, pattern.chars());
    while let Some(next) = rest.next() {
        match next {
            _ if Some(next) == escape => match rest.next() {
                Some('"') | None => return Err(refusal(pattern)),
                Some(escaped) => regex.extend(['\\', escaped]),
            },
            // The versions of PostgreSQL disagree on where such brackets end.
            '[' if in_brackets && !rest.as_str().starts_with(':') => return Err(refusal(pattern)),
            '[' if in_brackets => {
                regex.push('[');
                regex.extend(rest.by_ref().take_while(|it| *it != ']').chain([']']));
                if rest.as_str().split(']').next().is_some_and(|left| left.contains(['%', '_', '(', '.', '^', '$'])) {
                    return Err(refusal(pattern));
                }
            }
            ']' if regex.ends_with('[') || regex.ends_with("[^") => return Err(refusal(pattern)),
            '[' | ']' => {
                in_brackets = next == '[';
                regex.push(next);
            }
            '\\' => regex.push_str("\\\\"),
            _ if in_brackets => regex.push(next),
            '%' => regex.push_str(".*"),
            '_' => regex.push('.'),
            '(' => regex.push_str("(?:"),
            '.' | '^' | '$' => regex.extend(['\\', next]),
            _ => regex.push(next),
        }
    }
    if in_brackets {
        return Err(SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, "brackets [] not balanced"));
    }
    Ok(regex + ")$")
}
