//! How the rights are written to the stream, and read from a snapshot.
//!
//! The roles, the schemas and the changing objects are one value each, of any size. Such a value is cut into rows of
//! [`PART_BYTES`], and ends with the first row that has another length. So rows that a longer one has left are never read.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::{Changing, RelationRights, RightsChange, SourceRights};
use crate::database::View;
use crate::memo::Memo;
use crate::{Change, Format, Malformed, Op, SqlResult, TableId};

const ROLES_KEY: &[u8] = &[20];
const SCHEMAS_KEY: &[u8] = &[21];
const RELATION_PREFIX: &[u8] = &[22];
const CHANGING_KEY: &[u8] = &[23];
const PART_BYTES: usize = 1 << 20;

impl SourceRights {
    /// `None` until a decoder of this release has read the source.
    pub fn read(view: &dyn View) -> SqlResult<Option<Arc<SourceRights>>> {
        let kept = view.memo().map(|memo| &memo.rights);
        if let Some(rights) = kept.and_then(|kept| kept.get()) {
            return Ok(Some(rights.clone()));
        }
        let with_digest = |roles: &[u8]| Ok((Arc::new(decode(roles)?), xxh3_64(roles)));
        let Some((roles, roles_digest)) = read_parts(ROLES_KEY, view, with_digest)? else { return Ok(None) };
        let rights = Arc::new(SourceRights {
            roles,
            roles_digest,
            schemas: read_parts(SCHEMAS_KEY, view, |it| decode(it).map(Arc::new))?.unwrap_or_default(),
            changing: read_parts(CHANGING_KEY, view, |it| decode(it).map(Arc::new))?.unwrap_or_default(),
        });
        Ok(Some(kept.map_or(&rights, |kept| kept.get_or_init(|| rights.clone())).clone()))
    }
}

impl RelationRights {
    /// The rights on the relation that has this oid on the source.
    pub fn read(oid: u32, view: &dyn View) -> SqlResult<Option<Arc<RelationRights>>> {
        let key = relation_key(oid);
        Memo::of_row(view.memo(), TableId::SETTINGS, &key, || Ok(read_row(&key, view)?.map(Arc::new)))
    }
}

impl Changing {
    /// The changes that make these the only objects that are changing.
    pub fn to_changes(&self) -> impl Iterator<Item = Vec<u8>> + use<> {
        parts(CHANGING_KEY, Format::NEW.encode(self))
    }
}

impl RightsChange {
    /// The changes that store the new rights, one for each row.
    pub fn to_changes(&self) -> impl Iterator<Item = Vec<u8>> {
        let roles = self.roles.iter().flat_map(|roles| parts(ROLES_KEY, Format::NEW.encode(roles)));
        let schemas = self.schemas.iter().flat_map(|schemas| parts(SCHEMAS_KEY, Format::NEW.encode(schemas)));
        let relations = self.relations.iter().map(|(&oid, rights)| {
            change(&relation_key(oid), rights.as_deref().map(|it| Format::NEW.encode(it)).as_deref())
        });
        roles.chain(schemas).chain(relations)
    }
}

fn relation_key(oid: u32) -> Vec<u8> {
    [RELATION_PREFIX, &oid.to_be_bytes()].concat()
}

fn read_row<T: DeserializeOwned>(key: &[u8], view: &dyn View) -> SqlResult<Option<T>> {
    Ok(view.get(TableId::SETTINGS, key)?.map(|row| decode(&row)).transpose()?)
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T, Malformed> {
    Format::NEW.decode(row).ok_or(Malformed("the source's rights do not decode"))
}

/// A value's first part has the value's own key.
fn part_key(key: &[u8], number: usize) -> Vec<u8> {
    if number == 0 { key.into() } else { [key, &(number as u32).to_be_bytes()].concat() }
}

/// The changes that store a value of any size.
fn parts(key: &'static [u8], value: Vec<u8>) -> impl Iterator<Item = Vec<u8>> {
    (0..=value.len() / PART_BYTES).map(move |number| {
        let rest = &value[number * PART_BYTES..];
        change(&part_key(key, number), Some(&rest[..rest.len().min(PART_BYTES)]))
    })
}

/// What `make` makes of a value. Every change of one writes its first part, and so the memo knows it by that.
fn read_parts<T: Clone + Send + Sync + 'static>(
    key: &[u8],
    view: &dyn View,
    make: impl FnOnce(&[u8]) -> Result<T, Malformed>,
) -> SqlResult<Option<T>> {
    let read = || Ok(join_parts(key, |key| view.get(TableId::SETTINGS, key))?.as_deref().map(make).transpose()?);
    Memo::of_row(view.memo(), TableId::SETTINGS, key, read)
}

/// Reads what [`parts`] has stored, or the one row of any length that format 9 has.
fn join_parts(key: &[u8], get: impl Fn(&[u8]) -> SqlResult<Option<Vec<u8>>>) -> SqlResult<Option<Vec<u8>>> {
    let Some(mut value) = get(key)? else { return Ok(None) };
    for number in 1.. {
        if value.len() != number * PART_BYTES {
            break;
        }
        value.extend(get(&part_key(key, number))?.unwrap_or_default());
    }
    Ok(Some(value))
}

/// The change that stores a row, or deletes it.
fn change(key: &[u8], row: Option<&[u8]>) -> Vec<u8> {
    let (op, row) = row.map_or((Op::Delete, &[][..]), |row| (Op::Update, row));
    let mut bytes = Vec::new();
    Change { op, table: TableId::SETTINGS, key, row }.encode(&mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::change::ROW_BYTES_MAX;
    use crate::rights::SchemaUsers;
    use crate::wire::Cursor;

    fn apply(rows: &mut BTreeMap<Vec<u8>, Vec<u8>>, changes: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
        for bytes in changes {
            assert!(bytes.len() <= ROW_BYTES_MAX, "a row of {} bytes fits in no run", bytes.len());
            let change = Change::decode(&mut Cursor(&bytes)).unwrap();
            rows.insert(change.key.into(), change.row.into());
        }
        join_parts(SCHEMAS_KEY, |key| Ok(rows.get(key).cloned())).unwrap().unwrap()
    }

    #[test]
    fn schemas_that_many_roles_may_use_are_stored_whole() {
        let schemas =
            SchemaUsers::from_iter((0..7500).map(|it| (format!("tenant_{it}"), Vec::from_iter(20000..21000))));
        let change = RightsChange { schemas: Some(schemas), ..RightsChange::default() };
        let stored = apply(&mut BTreeMap::new(), change.to_changes());
        assert!(decode::<SchemaUsers>(&stored).ok() == change.schemas);
    }

    #[test]
    fn a_value_gets_nothing_of_a_longer_one_before_it() {
        let mut rows = BTreeMap::new();
        for (byte, length) in (0..).zip([3 * PART_BYTES + 1, 2 * PART_BYTES, PART_BYTES, PART_BYTES - 1, 1]) {
            assert!(
                apply(&mut rows, parts(SCHEMAS_KEY, vec![byte; length])) == vec![byte; length],
                "of {length} bytes"
            );
        }
    }
}
