//! Describes a column's type, and all the types within it.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_pgwal::print::Part;
use freshet_types::TypeName;
use freshet_value::format::{type_name, type_of_oid};

use super::Judging;
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::MONEY_PART;
use crate::system_catalog::close;
use crate::system_catalog::rows::{
    INTERNAL_LANGUAGE, PgAttribute, PgCast, PgDepend, PgEnum, PgExtension, PgProc, PgRange, PgType,
};
use crate::type_parts::label_part;
use crate::types::{Kind, NAMING_OBJECTS, SourceType, TypeStorage, is_built_in};

const CHAR: Oid = 18;
const NAME: Oid = 19;
const XML: Oid = 142;
const MONEY: Oid = 790;
const TIMETZ: Oid = 1266;
const BIT: Oid = 1560;
const VARBIT: Oid = 1562;
/// `text`, `bpchar` and `varchar`.
const STRINGS: [Oid; 3] = [25, 1042, 1043];

/// What follows from a column's type.
#[derive(Default)]
pub(super) struct Typing {
    /// The column's [`types`](crate::schema::Attribute::types).
    pub types: Arc<[SourceType]>,
    /// The column's [`type_parts`](crate::schema::Attribute::type_parts).
    pub parts: Arc<[(String, SourceXid)]>,
    /// If it can hold rows that are kept off the replicas: whose, and why.
    pub private_rows: Option<String>,
    /// Its values print the names of other objects.
    pub names_objects: bool,
    /// Two of its values that differ may have one text, so replicas cannot tell rows apart by it.
    pub prints_ambiguously: bool,
    /// It or a type within it is temporary, so nothing is known of what it holds.
    pub is_temporary: bool,
}

impl Judging<'_> {
    pub(super) fn typing(&mut self, oid: Oid) -> Arc<Typing> {
        if let Some(known) = self.typings.get(&oid) {
            return known.clone();
        }
        let typing = Arc::new(if is_built_in(oid) { Typing::default() } else { self.find_typing(oid) });
        self.typings.insert(oid, typing.clone());
        typing
    }

    fn find_typing(&mut self, oid: Oid) -> Typing {
        let (mut within, mut rows) = (BTreeSet::from([oid]), Vec::new());
        close(&mut within, |oid| {
            let row = self.view.get::<PgType>(oid);
            let inner = row.iter().flat_map(|row| self.inner_types(row)).filter(|&oid| !is_built_in(oid)).collect();
            rows.extend(row);
            inner
        });
        rows.sort_by_key(|row| row.oid);
        let mut parts = Vec::new();
        let types: Arc<[_]> = rows.iter().map(|row| self.describe_type(row, &mut parts)).collect();
        parts.sort();
        let row_types = rows.iter().filter(|row| row.typrelid != 0);
        // PostgreSQL checks no index again when a field is dropped, though that may have told two keys apart.
        let has_lost_field = |row: &PgType| self.view.of::<PgAttribute>(row.typrelid).iter().any(|it| it.attisdropped);
        Typing {
            prints_ambiguously: types.iter().any(SourceType::prints_ambiguously)
                || row_types.clone().any(has_lost_field),
            types,
            parts: parts.into(),
            private_rows: row_types.filter_map(|row| self.private_rows_in(row.typrelid)).min(),
            names_objects: within.iter().any(|oid| NAMING_OBJECTS.contains(oid)),
            is_temporary: rows.len() < within.len(),
        }
    }

    /// A domain's base type, an array's element, a range's bounds or a row's fields, by their oids.
    fn inner_types(&self, it: &PgType) -> Vec<Oid> {
        let is_of_multirange = |range: &PgRange| range.rngmultitypid == it.oid;
        let mut inner = match it.typtype {
            b'd' => vec![it.typbasetype],
            b'r' => self.view.of::<PgRange>(it.oid).iter().map(|range| range.rngsubtype).collect(),
            b'm' => self.view.mentioning(it.oid, is_of_multirange).iter().map(|range| range.rngsubtype).collect(),
            b'c' => {
                let fields = self.view.of::<PgAttribute>(it.typrelid);
                fields.iter().filter(|field| !field.attisdropped).map(|field| field.atttypid).collect()
            }
            _ => Vec::from_iter(it.is_array().then_some(it.typelem)),
        };
        inner.sort_unstable();
        inner
    }

    /// Also adds to `parts` the catalog rows that say how the type's values print.
    fn describe_type(&self, it: &PgType, parts: &mut Vec<(String, SourceXid)>) -> SourceType {
        let mut labels = self.view.of::<PgEnum>(it.oid);
        let fields = self.view.of::<PgAttribute>(it.typrelid);
        parts.extend(labels.iter().map(|label| (label_part(label.oid), label.xmin)));
        let field_part = |field: &PgAttribute| format!("field {} {} of {}", it.typrelid, field.attnum, fields.len());
        parts.extend(fields.iter().map(|field| (field_part(field), field.xmin)));
        // The first field that is added must take a part away, as any later one does by changing the count.
        parts.extend((it.typrelid != 0 && fields.is_empty()).then(|| (format!("no field {}", it.typrelid), 0)));
        parts.extend((it.oid == MONEY).then(|| (format!("{MONEY_PART}{}", self.judge.facts.money_locale), 0)));

        // No statement but CREATE TYPE writes both a type and its labels.
        let first_labels = labels.iter().filter(|label| (label.xmin, label.cmin) == (it.xmin, it.cmin));
        let first_labels = first_labels.map(|label| label.oid).collect();
        let place = |label: &PgEnum| f32::from_bits(label.enumsortorder.0);
        labels.sort_by(|one, other| place(one).total_cmp(&place(other)));
        let is_cast_to_string = |cast: &PgCast| cast.castmethod == b'f' && STRINGS.contains(&cast.casttarget);
        let spelled = self.format_type(it);
        SourceType {
            name: TypeName {
                oid: it.oid,
                array_oid: it.typarray,
                schema: self.schema_name(it.typnamespace),
                name: it.typname.clone(),
                spelled: spelled.strip_prefix("public.").unwrap_or(&spelled).into(),
            },
            kind: self.kind_of(it),
            inner: self.inner_types(it),
            modifier: it.typtypmod,
            labels: labels.into_iter().map(|label| (label.oid, label.enumlabel)).collect(),
            first_labels,
            // An xml value is printed without its declaration, and cast with it.
            has_own_cast: it.oid == XML
                || ![NAME, CHAR].contains(&it.oid) && self.view.of(it.oid).iter().any(is_cast_to_string),
            storage: self.judge.rules.choices.reads_wal.then(|| self.type_storage(it, &fields)).flatten(),
            as_enum: Default::default(),
        }
    }

    fn kind_of(&self, it: &PgType) -> Kind {
        match it.typtype {
            b'd' => Kind::Domain,
            b'e' => Kind::Enum,
            b'c' => Kind::Composite,
            _ if it.is_array() => Kind::Array,
            _ if self.view.get::<PgProc>(it.typinput.0).is_some_and(|it| it.proname == "citextin") => Kind::Citext,
            _ => Kind::Other,
        }
    }

    /// What the server's `format_type` gives with no modifier.
    fn format_type(&self, it: &PgType) -> String {
        match it.oid {
            _ if it.is_array() => format!("{}[]", self.format_type(&self.view.get(it.typelem).unwrap_or_default())),
            oid if let Some(ty) = type_of_oid(oid).filter(|_| is_built_in(oid)) => type_name(ty),
            TIMETZ => "time with time zone".into(),
            BIT => "bit".into(),
            VARBIT => "bit varying".into(),
            _ => self.qualified(it.typnamespace, &it.typname),
        }
    }

    fn type_storage(&self, it: &PgType, fields: &[PgAttribute]) -> Option<TypeStorage> {
        let inner = || self.view.get::<PgType>(*self.inner_types(it).first()?);
        let part = |inner: PgType| Part { type_oid: inner.oid, shape: inner.shape(), has_missing: false };
        let field = |it: &PgAttribute| Part { type_oid: it.atttypid, shape: it.shape(), has_missing: it.atthasmissing };
        Some(match it.typtype {
            b'd' | b'e' => return None,
            b'c' => TypeStorage::Composite(fields.iter().map(field).collect()),
            b'r' => TypeStorage::Range(part(inner()?)),
            b'm' => TypeStorage::Multirange(part(inner()?)),
            _ if it.is_array() => TypeStorage::Array { element: part(inner()?), delimiter: inner()?.typdelim },
            _ if it.oid == MONEY => {
                let (positive, negative) = self.judge.facts.amounts.clone();
                TypeStorage::Money(positive, negative)
            }
            _ => {
                let output = self.view.get::<PgProc>(it.typoutput.0)?;
                let extension = match output.prolang {
                    INTERNAL_LANGUAGE => None,
                    _ => Some(self.view.get::<PgExtension>(self.view.of::<PgDepend>(it.oid).pop()?.refobjid)?.extname),
                };
                TypeStorage::Output { extension, symbol: output.prosrc }
            }
        })
    }
}
