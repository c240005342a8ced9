//! How much of an ORDER BY the entries of an index give.

use std::ops::Range;

use freshet_types::row::Field;
use freshet_types::{SqlResult, Table, Type};

use super::matching::Matcher;
use super::{Search, Sought};
use crate::plan::order::SortKey;
use crate::scalar::Expr;

/// How a search is read so that its rows come in some order, or nearly.
#[derive(Clone)]
pub struct Ordered {
    pub is_backward: bool,
    /// The parts by which the rows then come.
    pub parts: Range<usize>,
    /// Whether the first of those has its NULLs at the wrong end, so that they are read apart.
    pub moves_nulls: bool,
    /// Whether the parts are all that is sorted by. Otherwise rows of one [rank](Search::rank) need sorting.
    pub has_all_keys: bool,
    /// Whether an entry may hold only the start of a value. Such rows need sorting too.
    pub may_be_cut: bool,
}

impl Search {
    /// `None` if the entries' order has nothing to do with `order`.
    pub fn ordered(&self, order: &[SortKey], table: &Table) -> Option<Ordered> {
        let Sought::Branches(_) = self.sought else { return None };
        let index = &*self.index;
        let mut matcher = Matcher { index, first: self.first, is_known: &|_| false, guards: Vec::new() };
        let start = self.constant_parts;
        let mut ordered = Ordered {
            is_backward: false,
            parts: start..start,
            moves_nulls: false,
            has_all_keys: true,
            may_be_cut: false,
        };
        for key in order {
            let mut is_key = |own: &Expr| {
                matcher.guards.clear();
                matcher.is_same(own, &key.value) && matcher.guards.is_empty()
            };
            if index.parts[..ordered.parts.end].iter().any(|part| is_key(&part.key)) {
                continue;
            }
            let Some(part) = index.parts.get(ordered.parts.end).filter(|part| is_key(&part.key)) else {
                ordered.has_all_keys = false;
                break;
            };
            let is_backward = key.descending != part.is_descending;
            let has_nulls = !matches!(part.value, Expr::Column(it) if table.primary_key.contains(&index.columns[it]));
            let moves_nulls = has_nulls && (key.nulls_first != part.has_nulls_first) != is_backward;
            if ordered.parts.is_empty() {
                (ordered.is_backward, ordered.moves_nulls) = (is_backward, moves_nulls);
            } else if moves_nulls || is_backward != ordered.is_backward {
                ordered.has_all_keys = false;
                break;
            }
            ordered.may_be_cut |= !is_never_cut(part.ty);
            ordered.parts.end += 1;
        }
        (ordered.has_all_keys || !ordered.parts.is_empty()).then_some(ordered)
    }

    /// Appends the bytes by which a row, given by the table's columns, has its place in an ordered
    /// read. Returns whether they stand for whole values.
    pub fn rank(&self, ordered: &Ordered, columns: &[Field<'_>], out: &mut Vec<u8>) -> SqlResult<bool> {
        let inputs: Vec<_> = self.index.columns.iter().map(|&column| columns[column]).collect();
        let (scope, locale) = (self.index.scope(&inputs), self.index.locale());
        for part in &self.index.parts[ordered.parts.clone()] {
            let appended = part.value.inspect(&scope, |value| part.append_value(value, locale, out))??;
            if !appended.is_whole {
                out.truncate(appended.ordered_end);
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Whether an entry holds all of every value of the type.
pub fn is_never_cut(ty: Type) -> bool {
    use Type::*;
    matches!(ty, Bool | Int2 | Int4 | Int8 | Float4 | Float8 | Date | Time | Timestamp | TimestampTz | Interval | Uuid)
}
