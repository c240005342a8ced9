//! The whole type of a parameter, a variable or a field, as in PostgreSQL's `PLpgSQL_type`.
//!
//! Invariant: within functions, a type goes nowhere without its collation, domain and limit.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::settings::CollationDefinition;
use freshet_types::{
    Column, Declared, Interned, Limit, OpaqueType, SqlError, SqlResult, SqlState, Type, TypeFacts, TypeName,
};
use freshet_value::composite::{RECORD, built_in_name};
use freshet_value::locale::Derivation;
use freshet_value::typing::{element_type, is_collatable};

/// An interned type is never freed, so a node has room for only so many bytes of records' types.
const RECORD_TYPES_BYTES_MAX: usize = 8 << 20;
static RECORD_TYPES_BYTES: AtomicUsize = AtomicUsize::new(0);

/// A type, with all that the source knows of it.
#[derive(Clone, Debug, PartialEq)]
pub struct Descriptor {
    pub ty: Type,
    pub facts: TypeFacts,
}

/// A field of a row, or a column of a query within a function.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub name: String,
    pub of: Descriptor,
}

impl Descriptor {
    /// Describes a type that is no domain, and has no collation or limit of its own.
    pub fn plain(ty: Type) -> Descriptor {
        Descriptor { ty, facts: TypeFacts::default() }
    }

    /// Describes what an expression gives.
    pub fn of_value(ty: Type, collation: &Derivation, declared: Declared) -> Descriptor {
        let collation = is_collatable(ty).then(|| collation.name().unwrap_or(CollationDefinition::DEFAULT).into());
        Descriptor { ty, facts: TypeFacts { collation, declared, limit: Limit::None } }
    }

    /// The same type, as the column `name` of the relation with this oid has it.
    pub fn in_column(mut self, relation: u32, name: &str) -> Descriptor {
        use Type::{Char, Interval, Numeric, Time, Timestamp, TimestampTz, Varchar};
        let element = element_type(self.ty);
        if matches!(element.unwrap_or(self.ty), Timestamp | TimestampTz | Time | Interval)
            || matches!(element, Some(Numeric(_) | Varchar(_) | Char(_)))
        {
            self.facts.limit = Limit::OfColumn(format!("{relation} {name}").into());
        }
        self
    }

    /// The collation of a field of this type.
    pub fn collation(&self) -> Derivation {
        self.facts
            .collation
            .as_deref()
            .filter(|_| is_collatable(self.ty))
            .map_or(Derivation::Default, Derivation::implicit)
    }
}

impl Member {
    /// Describes a column of the table that has this oid on the source.
    pub fn of_column(column: &Column, table: u32) -> Member {
        let of = Descriptor::of_value(column.ty, &Derivation::of_column(column), column.declared);
        Member { name: column.name.clone(), of: of.in_column(table, &column.name) }
    }
}

/// The fields of a composite type, if they are known.
pub fn members_of(ty: Type) -> Option<Vec<Member>> {
    let Type::Opaque(row) = ty else { return None };
    let member = |((name, ty), facts): (&(String, Type), &TypeFacts)| Member {
        name: name.clone(),
        of: Descriptor { ty: *ty, facts: facts.clone() },
    };
    (!row.fields.is_empty()).then(|| row.fields.iter().zip(&row.field_facts).map(member).collect())
}

/// The composite type that has this name and these fields.
pub fn composite_type(name: TypeName, members: &[Member]) -> Type {
    Type::Opaque(Interned::new(composite(name, members)))
}

/// The type `record`, with these fields. Statements can make up any number of those.
pub fn record_type(members: &[Member]) -> SqlResult<Type> {
    let record = composite(built_in_name(RECORD, "record"), members);
    if let Some(known) = Interned::existing(&record) {
        return Ok(Type::Opaque(known));
    }
    let bytes =
        2 * size_of::<OpaqueType>() + members.iter().map(|it| 2 * size_of_val(it) + it.name.len()).sum::<usize>();
    let add = |used| Some(used + bytes).filter(|&total| total <= RECORD_TYPES_BYTES_MAX);
    if RECORD_TYPES_BYTES.fetch_update(Relaxed, Relaxed, add).is_err() {
        return Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory for records with new lists of fields")
            .with_hint("Give such a record straight to to_json or to_jsonb. Restarting the node frees this memory."));
    }
    Ok(Type::Opaque(Interned::new(record)))
}

fn composite(name: TypeName, members: &[Member]) -> OpaqueType {
    let (fields, field_facts) = members.iter().map(|it| ((it.name.clone(), it.of.ty), it.of.facts.clone())).unzip();
    OpaqueType { name, is_composite: true, fields, field_facts, ..OpaqueType::default() }
}
