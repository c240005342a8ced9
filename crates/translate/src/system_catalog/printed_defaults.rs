//! Keeps a column's [missing value](MissingValue) right if it was read as text, and its type is
//! altered later. That writes no row of the column's, but the value may now print otherwise.

use std::collections::{BTreeMap, BTreeSet};

use super::field::MissingValue;
use super::rows::{PgAttribute, PgClass, PgType, Row};
use super::view::View;
use crate::pgoutput::Oid;
use crate::schema::MISSING_BYTES_MAX;

/// What one commit has done to the way in which values print.
#[derive(Default)]
pub(super) struct Reprinting {
    /// By enum: the old name of each label that has been renamed, and its new one.
    labels: BTreeMap<Oid, BTreeMap<String, String>>,
    /// The relations that have gained or lost a column.
    reshaped: BTreeSet<Oid>,
}

impl Reprinting {
    /// Notes two versions of a row that differ.
    pub fn note(&mut self, old: Option<&Row>, new: Option<&Row>) {
        match (old, new) {
            (Some(Row::PgEnum(old)), Some(Row::PgEnum(new))) if old.enumlabel != new.enumlabel => {
                self.labels.entry(new.enumtypid).or_default().insert(old.enumlabel.clone(), new.enumlabel.clone());
            }
            (_, Some(Row::PgAttribute(new))) if old.is_none() || new.attisdropped => {
                self.reshaped.insert(new.attrelid);
            }
            _ => {}
        }
    }

    /// The columns whose texts are no longer right, with their new values. A label gets its new name,
    /// also in an array. Within another value, it makes that [outdated](MissingValue::Outdated).
    pub fn columns(self, view: View) -> Vec<PgAttribute> {
        let row_types = self.reshaped.iter().filter_map(|&oid| Some(view.get::<PgClass>(oid)?.reltype)).collect();
        let enums = self.labels.iter().map(|(&oid, names)| (BTreeSet::from([oid]), Some(names)));
        let mut reprinted = Vec::new();
        for (types, names) in enums.chain([(row_types, None)]) {
            for mut column in view.columns_holding(types) {
                let MissingValue::Printed { text, is_long } = column.attmissingval else { continue };
                let may_have = |label: &String| text.contains(label) || label.contains(['"', '\\']);
                column.attmissingval = match names {
                    Some(names) if is_enum(view, column.atttypid) => {
                        let Some(text) = names.get(&text).cloned() else { continue };
                        MissingValue::Printed { text, is_long }
                    }
                    Some(names) if !names.keys().any(may_have) => continue,
                    Some(names)
                        if is_array_of_enum(view, column.atttypid)
                            && let Some(text) = rename_elements(&text, names) =>
                    {
                        MissingValue::Printed { text, is_long }
                    }
                    _ => MissingValue::Outdated,
                };
                reprinted.push(column);
            }
        }
        reprinted
    }
}

/// The text of an array of labels, as `array_out` prints it under their new `names`. `None` if either text is too long
/// to be whole.
fn rename_elements(array: &str, names: &BTreeMap<String, String>) -> Option<String> {
    let printed = BTreeMap::from_iter(names.iter().map(|(old, new)| (as_element(old), as_element(new))));
    let (mut renamed, mut start, mut is_quoted, mut is_escaped) = (String::new(), 0, false, false);
    for (at, character) in array.char_indices() {
        match character {
            _ if is_escaped => is_escaped = false,
            '\\' => is_escaped = true,
            '"' => is_quoted = !is_quoted,
            '{' | ',' | '}' if !is_quoted => {
                // Only the array's bounds come just before a brace that opens.
                let old = &array[start..at];
                renamed += printed.get(old).filter(|_| character != '{').map_or(old, String::as_str);
                renamed.push(character);
                start = at + 1;
            }
            _ => {}
        }
    }
    (array.len().max(renamed.len()) <= MISSING_BYTES_MAX).then_some(renamed)
}

fn as_element(label: &str) -> String {
    let is_special = |character| "\"\\{}, \t\n\r\x0b\x0c".contains(character);
    match label.is_empty() || label.eq_ignore_ascii_case("null") || label.contains(is_special) {
        true => format!("\"{}\"", label.replace('\\', "\\\\").replace('"', "\\\"")),
        false => label.into(),
    }
}

fn is_array_of_enum(view: View, oid: Oid) -> bool {
    view.get::<PgType>(oid).is_some_and(|it| it.is_array() && is_enum(view, it.typelem))
}

/// Whether a type is an enum, or a domain over one.
fn is_enum(view: View, oid: Oid) -> bool {
    view.get::<PgType>(oid).is_some_and(|it| it.typtype == b'e' || it.typtype == b'd' && is_enum(view, it.typbasetype))
}
