//! The groups of a match, as PostgreSQL's `cconcatdissect` chooses them, for an expression whose quantifiers are all greedy and
//! whose groups are neither nested nor repeated.
//!
//! Such an expression is a row of pieces: each group is one, and so is all that lies between two groups. Each piece in turn takes
//! the longest text that lets the rest match.
//!
//! ```text
//! ^https?://(?:www\.)?   ([^/]+)   /.*$
//! http://www.            a.org     /b        and not "http://" and "www.a.org", which matches too
//! ```

use std::ops::Range;

use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input};
use regex_syntax::hir::{Hir, HirKind};

/// Each piece is compiled twice.
const PIECES_MAX: usize = 9;
/// After so many shorter ends for one piece, we give up: each costs a pass over the text.
const ENDS_TRIED_MAX: usize = 64;

/// Every piece, in order.
pub struct Pieces(Vec<Piece>);

struct Piece {
    is_group: bool,
    /// The piece itself, and all that follows it. The last piece takes what is left, and has neither.
    own_and_rest: Option<[Regex; 2]>,
}

impl Pieces {
    /// `None` unless every group of `tree` is a piece. What `build` compiles must find the longest match.
    pub fn of(tree: &Hir, build: impl Fn(&Hir) -> Option<Regex>) -> Option<Pieces> {
        let HirKind::Concat(parts) = tree.kind() else { return None };
        let is_group = |part: &Hir| matches!(part.kind(), HirKind::Capture(_));
        let (mut pieces, mut rest) = (Vec::new(), &parts[..]);
        for own in parts.chunk_by(|left, right| !is_group(left) && !is_group(right)) {
            let hides_group = own.iter().any(|part| part.properties().explicit_captures_len() > is_group(part).into());
            if hides_group || pieces.len() == PIECES_MAX {
                return None;
            }
            rest = &rest[own.len()..];
            let build = |parts: &[Hir]| build(&Hir::concat(parts.iter().map(without_group).collect()));
            let own_and_rest = if rest.is_empty() { None } else { Some([build(own)?, build(rest)?]) };
            pieces.push(Piece { is_group: is_group(&own[0]), own_and_rest });
        }
        Some(Pieces(pieces))
    }

    /// The whole of a match, and then its groups.
    pub fn groups<'t>(&self, text: &'t str, found: Range<usize>) -> Option<Vec<Option<&'t str>>> {
        let longest = |regex: &Regex, within: Range<usize>| {
            regex.search_half(&Input::new(text).range(within).anchored(Anchored::Yes)).map(|half| half.offset())
        };
        let (mut groups, mut start) = (vec![Some(&text[found.clone()])], found.start);
        for piece in &self.0 {
            let end = piece.own_and_rest.as_ref().map_or(Some(found.end), |[own, rest]| {
                let mut end = longest(own, start..found.end)?;
                for _ in 0..ENDS_TRIED_MAX {
                    if longest(rest, end..found.end) == Some(found.end) {
                        return Some(end);
                    }
                    end = (end > start).then(|| longest(own, start..text.floor_char_boundary(end - 1)))??;
                }
                None
            })?;
            groups.extend(piece.is_group.then(|| Some(&text[start..end])));
            start = end;
        }
        Some(groups)
    }
}

fn without_group(part: &Hir) -> Hir {
    if let HirKind::Capture(group) = part.kind() { Hir::clone(&group.sub) } else { part.clone() }
}
