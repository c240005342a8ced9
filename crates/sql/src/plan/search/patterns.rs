//! The pieces that every text has which matches a LIKE pattern or a regular expression.
//!
//! ```text
//! LIKE 'ab%cd_e'       " ab", "cd" and "e "
//! ~ '^(cat|dog)s.*x'   " cats" or " dogs"; and "x"
//! ```
//!
//! A space stands for an end of the text, since [trigrams](crate::indexes::Grams) do not tell them apart.

use freshet_types::index::Wanted;
use regex_syntax::hir::{Class, Hir, HirKind, Look};

use crate::indexes::{Grams, fold};

/// A part of an expression that can be spelled in more ways than this is left to the filter.
const SPELLINGS_MAX: usize = 16;

/// What lies between the wildcards of a LIKE pattern. There is one piece more than there are of those.
pub fn like_pieces(pattern: &str, escape: Option<char>) -> Vec<String> {
    let (mut pieces, mut piece, mut characters) = (Vec::new(), String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => piece.extend(characters.next()),
            '%' | '_' => pieces.push(std::mem::take(&mut piece)),
            _ => piece.push(character),
        }
    }
    pieces.push(piece);
    pieces
}

/// What a text has if it is LIKE the pattern, in any case. `None` if that may be any text.
pub fn like(pattern: &str, escape: Option<char>, grams: Grams) -> Option<Wanted> {
    // An escape character with nothing after it is an error for some texts.
    if pattern.chars().rev().take_while(|&it| Some(it) == escape).count() % 2 == 1 {
        return None;
    }
    let mut pieces = like_pieces(pattern, escape);
    pieces[0].insert(0, ' ');
    pieces.last_mut().expect("there is always one").push(' ');
    Wanted::all(pieces.iter().map(|piece| grams.having(piece)))
}

/// What a text has if the expression matches somewhere in it. `None` if that may be any text.
pub fn regex(tree: &Hir, grams: Grams) -> Option<Wanted> {
    let having = |spellings: &[String]| Wanted::any(spellings.iter().map(|it| grams.having(it)));
    match tree.kind() {
        HirKind::Capture(group) => regex(&group.sub, grams),
        HirKind::Repetition(repeated) if repeated.min > 0 => regex(&repeated.sub, grams),
        HirKind::Alternation(options) => Wanted::any(options.iter().map(|option| regex(option, grams))),
        HirKind::Concat(parts) => {
            // `open` has the spellings of the parts since the last one that could not be joined to them.
            let (mut all, mut open) = (Vec::new(), vec![String::new()]);
            for part in parts {
                let own = spellings(part);
                match own.as_ref().and_then(|own| joined(&open, own)) {
                    Some(longer) => open = longer,
                    None => {
                        all.extend([having(&open), own.is_none().then(|| regex(part, grams)).flatten()]);
                        open = own.unwrap_or_else(|| vec![String::new()]);
                    }
                }
            }
            Wanted::all(all.into_iter().chain([having(&open)]))
        }
        _ => having(&spellings(tree)?),
    }
}

/// Every text that the expression matches as a whole, in folded case, if those are few.
fn spellings(tree: &Hir) -> Option<Vec<String>> {
    let mut all = match tree.kind() {
        HirKind::Look(Look::Start | Look::End | Look::StartLF | Look::EndLF) => vec![" ".to_owned()],
        HirKind::Empty | HirKind::Look(_) => vec![String::new()],
        HirKind::Literal(literal) => vec![str::from_utf8(&literal.0).ok()?.chars().map(fold).collect()],
        HirKind::Class(Class::Unicode(class)) => {
            let members = Vec::from_iter(class.iter().flat_map(|it| it.start()..=it.end()).take(SPELLINGS_MAX + 1));
            (members.len() <= SPELLINGS_MAX).then(|| members.into_iter().map(|it| fold(it).into()).collect())?
        }
        HirKind::Capture(group) => spellings(&group.sub)?,
        HirKind::Repetition(it) if (it.min, it.max) == (0, Some(1)) => {
            [spellings(&it.sub)?, vec![String::new()]].concat()
        }
        HirKind::Concat(parts) => {
            parts.iter().try_fold(vec![String::new()], |open, it| joined(&open, &spellings(it)?))?
        }
        HirKind::Alternation(options) => options.iter().map(spellings).collect::<Option<Vec<_>>>()?.concat(),
        HirKind::Repetition(_) | HirKind::Class(Class::Bytes(_)) => return None,
    };
    all.sort_unstable();
    all.dedup();
    (all.len() <= SPELLINGS_MAX).then_some(all)
}

fn joined(starts: &[String], ends: &[String]) -> Option<Vec<String>> {
    const PIECE_BYTES_MAX: usize = 256;
    let is_few = starts.len() * ends.len() <= SPELLINGS_MAX && starts.iter().all(|it| it.len() <= PIECE_BYTES_MAX);
    is_few.then(|| starts.iter().flat_map(|start| ends.iter().map(move |end| start.clone() + end)).collect())
}
