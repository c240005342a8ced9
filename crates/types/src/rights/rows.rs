//! How the rights are written to the stream, and read from a snapshot.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::{Changing, RelationRights, RightsChange, SourceRights};
use crate::database::View;
use crate::{Change, Format, Malformed, Op, SqlResult, TableId};

const ROLES_KEY: &[u8] = &[20];
const SCHEMAS_KEY: &[u8] = &[21];
const RELATION_PREFIX: &[u8] = &[22];
const CHANGING_KEY: &[u8] = &[23];

impl SourceRights {
    /// `None` until a decoder of this release has read the source.
    pub fn read(view: &dyn View) -> SqlResult<Option<Arc<SourceRights>>> {
        let kept = view.memo().map(|memo| &memo.rights);
        if let Some(rights) = kept.and_then(|kept| kept.get()) {
            return Ok(Some(rights.clone()));
        }
        let Some(roles) = view.get(TableId::SETTINGS, ROLES_KEY)? else { return Ok(None) };
        let rights = Arc::new(SourceRights {
            roles: decode(&roles)?,
            roles_digest: xxh3_64(&roles),
            schemas: read_row(SCHEMAS_KEY, view)?.unwrap_or_default(),
            changing: read_row(CHANGING_KEY, view)?.unwrap_or_default(),
        });
        Ok(Some(kept.map_or(&rights, |kept| kept.get_or_init(|| rights.clone())).clone()))
    }
}

impl RelationRights {
    /// The rights on the relation that has this oid on the source.
    pub fn read(oid: u32, view: &dyn View) -> SqlResult<Option<Arc<RelationRights>>> {
        let read = || Ok(read_row(&relation_key(oid), view)?.map(Arc::new));
        view.memo().map_or_else(read, |memo| memo.relation_rights.get_or_read(oid, read))
    }
}

impl Changing {
    /// The change that makes these the only objects that are changing.
    pub fn to_change(&self) -> Vec<u8> {
        change(CHANGING_KEY, Some(self))
    }
}

impl RightsChange {
    /// The changes that store the new rights, one for each row.
    pub fn to_changes(&self) -> impl Iterator<Item = Vec<u8>> {
        let roles = self.roles.iter().map(|roles| change(ROLES_KEY, Some(roles)));
        let schemas = self.schemas.iter().map(|schemas| change(SCHEMAS_KEY, Some(schemas)));
        let relations = self.relations.iter().map(|(&oid, rights)| change(&relation_key(oid), rights.as_deref()));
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

fn change(key: &[u8], value: Option<&impl Serialize>) -> Vec<u8> {
    let (op, row) = value.map_or((Op::Delete, Vec::new()), |value| (Op::Update, Format::NEW.encode(value)));
    let mut bytes = Vec::new();
    Change { op, table: TableId::SETTINGS, key, row: &row }.encode(&mut bytes);
    bytes
}
