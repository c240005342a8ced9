//! Making one `jsonb` of another.

use freshet_types::Type::Jsonb as JSONB;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::error::check_length;
use freshet_value::jsonb::{Jsonb, quoted};

use super::read::index_in_path;
use crate::functions::polymorphic::{BOOL, INT, Polymorphic, Slot, TEXT, TEXTS, function};
use crate::functions::{Arguments, text};

const DOCUMENT: Slot = Slot::Is(JSONB);

pub static FUNCTIONS: &[Polymorphic] = &[
    function("||", &[DOCUMENT, DOCUMENT], DOCUMENT, concatenate),
    function("-", &[DOCUMENT, TEXT], DOCUMENT, |a| without(a, &[Some(a.text(1)?)])),
    function("-", &[DOCUMENT, TEXTS], DOCUMENT, |a| without(a, &a.texts(1)?)),
    function("-", &[DOCUMENT, INT], DOCUMENT, |a| match a.jsonb(0)? {
        mut array @ Jsonb::Array(_) => {
            edit(&mut array, &[Some(&a.integer(1)?.to_string())], Edit::Remove).and_then(|()| a.jsonb_value(array))
        }
        _ => Err(invalid("only an array has an integer index")),
    }),
    function("#-", &[DOCUMENT, TEXTS], DOCUMENT, |a| edited(a, Edit::Remove)),
    function("jsonb_set", &[DOCUMENT, TEXTS, DOCUMENT, BOOL], DOCUMENT, |a| {
        edited(a, Edit::Set { value: a.jsonb(2)?, may_add: a.values.get(3) != Some(&Value::Bool(false)) })
    })
    .optional(1),
    function("jsonb_strip_nulls", &[DOCUMENT], DOCUMENT, |a| a.jsonb_value(strip_nulls(a.jsonb(0)?))),
    function("jsonb_pretty", &[DOCUMENT], TEXT, |a| {
        let mut out = String::new();
        pretty(&a.jsonb(0)?.in_order_of(a.context.locale.conventions.encoding)?, 0, &mut out).and_then(|()| text(out))
    }),
];

enum Edit {
    Remove,
    Set { value: Jsonb, may_add: bool },
}

fn invalid(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn set_member(members: &mut Vec<(String, Jsonb)>, name: String, value: Jsonb) {
    match members.binary_search_by(|(key, _)| (key.len(), key).cmp(&(name.len(), &name))) {
        Ok(index) => members[index].1 = value,
        Err(index) => members.insert(index, (name, value)),
    }
}

fn concatenate(a: Arguments<'_>) -> SqlResult<Value> {
    check_length(a.text(0)?.len() + a.text(1)?.len())?;
    let items = |document| if let Jsonb::Array(items) = document { items } else { vec![document] };
    a.jsonb_value(match (a.jsonb(0)?, a.jsonb(1)?) {
        (Jsonb::Object(mut members), Jsonb::Object(added)) => {
            added.into_iter().for_each(|(name, value)| set_member(&mut members, name, value));
            Jsonb::Object(members)
        }
        (left, right) => Jsonb::Array(items(left).into_iter().chain(items(right)).collect()),
    })
}

fn without(a: Arguments<'_>, names: &[Option<&str>]) -> SqlResult<Value> {
    let mut document = a.jsonb(0)?;
    match &mut document {
        Jsonb::Object(members) => members.retain(|(key, _)| !names.contains(&Some(key))),
        Jsonb::Array(items) => items.retain(|item| !matches!(item, Jsonb::String(it) if names.contains(&Some(it)))),
        _ => return Err(invalid("cannot delete from scalar").certain()),
    }
    a.jsonb_value(document)
}

fn edited(a: Arguments<'_>, change: Edit) -> SqlResult<Value> {
    let may_add = matches!(change, Edit::Set { may_add: true, .. });
    match a.jsonb(0)? {
        // PostgreSQL does not read the path then, which may be one for an object.
        Jsonb::Array(items) if items.is_empty() && !may_add => a.jsonb_value(Jsonb::Array(items)),
        mut document @ (Jsonb::Object(_) | Jsonb::Array(_)) => {
            edit(&mut document, &a.texts(1)?, change).and_then(|()| a.jsonb_value(document))
        }
        _ => Err(invalid("a scalar has no paths").certain()),
    }
}

/// A path that leads nowhere changes nothing.
fn edit(document: &mut Jsonb, path: &[Option<&str>], change: Edit) -> SqlResult<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    let step =
        step.ok_or_else(|| SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "a path element is null").certain())?;
    match document {
        Jsonb::Object(members) => match (members.iter().position(|(key, _)| key == step), rest, change) {
            (Some(index), [_, ..], change) => edit(&mut members[index].1, rest, change)?,
            (Some(index), [], Edit::Remove) => drop(members.remove(index)),
            (found, [], Edit::Set { value, may_add }) if may_add || found.is_some() => {
                set_member(members, step.to_owned(), value);
            }
            _ => {}
        },
        Jsonb::Array(items) => {
            let not_a_number =
                || SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "a path element is not an integer");
            let index = index_in_path(step).ok_or_else(not_a_number)?;
            let index = if index < 0 { index + items.len() as i64 } else { index };
            match (items.get_mut(index as usize), rest, change) {
                (Some(item), [_, ..], change) => edit(item, rest, change)?,
                (Some(_), [], Edit::Remove) => drop(items.remove(index as usize)),
                (Some(item), [], Edit::Set { value, .. }) => *item = value,
                (None, [], Edit::Set { value, may_add: true }) => {
                    items.insert(if index < 0 { 0 } else { items.len() }, value)
                }
                _ => {}
            }
        }
        _ => {}
    }
    Ok(())
}

fn strip_nulls(document: Jsonb) -> Jsonb {
    match document {
        Jsonb::Array(items) => Jsonb::Array(items.into_iter().map(strip_nulls).collect()),
        Jsonb::Object(members) => {
            let kept = members.into_iter().filter(|(_, value)| !matches!(value, Jsonb::Null));
            Jsonb::Object(kept.map(|(key, value)| (key, strip_nulls(value))).collect())
        }
        scalar => scalar,
    }
}

fn pretty(document: &Jsonb, depth: usize, out: &mut String) -> SqlResult<()> {
    let (open, close, parts): (_, _, Vec<_>) = match document {
        Jsonb::Array(items) => ("[", "]", items.iter().map(|item| (String::new(), item)).collect()),
        Jsonb::Object(members) => ("{", "}", members.iter().map(|(key, value)| (quoted(key) + ": ", value)).collect()),
        scalar => {
            out.push_str(&scalar.to_text());
            return check_length(out.len());
        }
    };
    out.push_str(open);
    for (index, (label, part)) in parts.into_iter().enumerate() {
        out.extend([if index > 0 { ",\n" } else { "\n" }, &"    ".repeat(depth + 1), &label]);
        pretty(part, depth + 1, out)?;
    }
    out.extend(["\n", &"    ".repeat(depth), close]);
    check_length(out.len())
}
