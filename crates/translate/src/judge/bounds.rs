//! Reads a partition's bound from the tree in `pg_class.relpartbound`, which has each constant's
//! stored bytes. `FOR VALUES FROM (MINVALUE) TO (300)` is this, less the fields that are not read:
//!
//! ```text
//! {PARTITIONBOUNDSPEC :strategy r :is_default false :modulus 0 :remainder 0 :listdatums <>
//!  :lowerdatums ({PARTITIONRANGEDATUM :kind -1 :value <>})
//!  :upperdatums ({PARTITIONRANGEDATUM :kind 0 :value
//!      {CONST :consttype 23 :constlen 4 :constisnull false :constvalue 4 [ 44 1 0 0 0 0 0 0 ]}})}
//! ```

use freshet_pgwal::toast::decompress;
use freshet_pgwal::tuple::Stored;
use freshet_pgwal::value::{self, is_plain_text};
use freshet_types::access_paths::{Bound, RangeEnd};
use freshet_types::{Type, Value};
use freshet_value::format::type_oid;

use super::rules::ServerFacts;
use crate::characters::Encoding;
use crate::pgoutput::Oid;
use crate::polling::proof::prints_alike;
use crate::types::is_built_in;

/// The type of one part of a partitioned table's key, on the source and on replicas.
pub(super) struct KeyType {
    pub oid: Oid,
    pub ty: Type,
}

/// `None` unless every value is one that a replica holds exactly.
pub(super) fn read_bound(tree: &str, key: &[KeyType], facts: &ServerFacts) -> Option<Bound> {
    let end = |list: &str| {
        let part = |(datum, key): (&str, &KeyType)| match field(datum, ":kind ")? {
            "-1" => Some(RangeEnd::Min),
            "1" => Some(RangeEnd::Max),
            // A label is held as its oid, which tells whether two are equal, but not their order.
            _ if matches!(key.ty, Type::Enum(_)) => None,
            _ => constant(datum, key, facts).map(RangeEnd::Value),
        };
        let parts: Vec<_> = list.split("{PARTITIONRANGEDATUM").skip(1).zip(key).map(part).collect::<Option<_>>()?;
        (parts.len() == key.len()).then_some(parts)
    };
    match field(tree, ":strategy ")? {
        _ if field(tree, ":is_default ")? == "true" => Some(Bound::Default),
        "h" => Some(Bound::Hash {
            modulus: field(tree, ":modulus ")?.parse().ok()?,
            remainder: field(tree, ":remainder ")?.parse().ok()?,
        }),
        "l" => {
            let values = tree.split("{CONST").skip(1).map(|datum| constant(datum, key.first()?, facts));
            values.collect::<Option<_>>().map(Bound::List)
        }
        "r" => {
            let (from, to) = tree.split_once(":upperdatums ")?;
            Some(Bound::Range { from: end(from)?, to: end(to)? })
        }
        _ => None,
    }
}

/// The word after the first such label.
fn field<'a>(tree: &'a str, label: &str) -> Option<&'a str> {
    tree.split_once(label)?.1.split([' ', '}']).next()
}

/// The first constant in a part of a tree. This undoes PostgreSQL's `outDatum`.
fn constant(tree: &str, &KeyType { oid, ty }: &KeyType, facts: &ServerFacts) -> Option<Value> {
    let is_known = is_built_in(type_oid(ty)) || matches!(ty, Type::Enum(_));
    if !facts.is_little_endian || !is_known || !prints_alike(field(tree, ":consttype ")?.parse().ok()?, oid) {
        return None;
    }
    if field(tree, ":constisnull ")? == "true" {
        return Some(Value::Null);
    }
    // A `char` has a sign on some machines.
    let numbers = tree.split_once('[')?.1.split_once(']')?.0.split_whitespace();
    let bytes: Vec<u8> = numbers.map(|number| Some(number.parse::<i16>().ok()? as u8)).collect::<Option<_>>()?;
    let bytes = match field(tree, ":constlen ")?.parse() {
        Ok(length) => bytes.get(..length)?.to_vec(),
        Err(_) => match Stored::of(&bytes).ok()? {
            Stored::Plain(bytes) => bytes.to_vec(),
            Stored::Compressed(bytes) => decompress(bytes).ok()?,
            Stored::External(_) => return None,
        },
    };
    let value = match (&facts.encoding, ty) {
        (Encoding::Other(_), Type::Array(_) | Type::Jsonb) => return None,
        (encoding, _) if is_plain_text(ty) => Value::Text(encoding.to_marked(&bytes)),
        _ => value::read(&bytes, ty).ok()?,
    };
    match &value {
        Value::Text(text) if facts.has_marks(text) => None,
        // NaN differs from itself, so its table would seem to have changed whenever it is judged.
        Value::Float(float) if float.is_nan() => None,
        _ => Some(value),
    }
}
