//! The name of a table in its schema.
//!
//! The catalog knows a table by one string, which is spelled much as SQL would spell it: `orders` in the
//! schema `public`, `billing.invoices` in another, and `"Old Data"."a.b"` where a part is not plain.
//! Two names have the same spelling only if they are the same. The spelling is a disk format, so it
//! does not depend on which words are reserved.

use std::borrow::Cow;
use std::fmt;

pub const PUBLIC: &str = "public";
pub const PG_CATALOG: &str = "pg_catalog";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableName<'a> {
    pub schema: Cow<'a, str>,
    /// Empty in the catalog entry of a schema itself.
    pub table: Cow<'a, str>,
}

impl<'a> TableName<'a> {
    pub fn new(schema: impl Into<Cow<'a, str>>, table: impl Into<Cow<'a, str>>) -> TableName<'a> {
        TableName { schema: schema.into(), table: table.into() }
    }

    pub fn parse(spelled: &'a str) -> Option<TableName<'a>> {
        let mut parts = split_names(spelled, '.')?;
        let (table, schema) = (parts.pop()?, parts.pop().unwrap_or(PUBLIC.into()));
        parts.is_empty().then_some(TableName { schema, table })
    }

    pub fn into_owned(self) -> TableName<'static> {
        TableName::new(self.schema.into_owned(), self.table.into_owned())
    }

    /// The same as `to_string`, but free for most tables.
    pub fn spelled(&self) -> Cow<'_, str> {
        if self.schema == PUBLIC { quoted(&self.table) } else { self.to_string().into() }
    }
}

impl fmt::Display for TableName<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.schema != PUBLIC {
            write!(f, "{}.", quoted(&self.schema))?;
        }
        f.write_str(&quoted(&self.table))
    }
}

/// In double quotes, unless it is a word in lower case.
pub fn quoted(name: &str) -> Cow<'_, str> {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")).into() }
}

/// Reads a list of names as SQL does: each is in double quotes, or is folded to lower case.
pub fn split_names(text: &str, separator: char) -> Option<Vec<Cow<'_, str>>> {
    let (mut names, mut rest) = (Vec::new(), text.trim_start());
    loop {
        let (name, after) = match rest.strip_prefix('"') {
            Some(inside) => until_closing_quote(inside)?,
            None => {
                let end = rest.find(|it: char| it == separator || it.is_whitespace()).unwrap_or(rest.len());
                let word = Some(&rest[..end]).filter(|word| !word.is_empty())?;
                let has_capitals = word.bytes().any(|byte| byte.is_ascii_uppercase());
                (if has_capitals { word.to_ascii_lowercase().into() } else { word.into() }, &rest[end..])
            }
        };
        names.push(name);
        match after.trim_start() {
            "" => return Some(names),
            more => rest = more.strip_prefix(separator)?.trim_start(),
        }
    }
}

fn until_closing_quote(text: &str) -> Option<(Cow<'_, str>, &str)> {
    let mut end = text.find('"')?;
    while text[end + 1..].starts_with('"') {
        end += 2 + text[end + 2..].find('"')?;
    }
    Some((text[..end].replace("\"\"", "\"").into(), &text[end + 1..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_has_a_spelling_of_its_own() {
        let parts = ["public", "a", "A", "a.b", "\"", "a\".\"b", " ", "1", "é", ""];
        for name in parts.iter().flat_map(|&schema| parts.map(|table| TableName::new(schema, table))) {
            assert_eq!(TableName::parse(&name.spelled()), Some(name.clone()));
        }
        assert_eq!(TableName::new("public", "orders").to_string(), "orders");
        assert_eq!(TableName::new("billing", "Q1").to_string(), "billing.\"Q1\"");
    }
}
