//! The types that a function's definition names, as one call has them.

use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::routine::{EVENT_TRIGGER, Routine, RoutineField, RoutineType};
use freshet_types::settings::CollationDefinition;
use freshet_types::{
    Declared, EnumType, Interned, Limit, OpaqueType, SqlError, SqlResult, SqlState, TableName, Type, TypeFacts,
};
use freshet_value::composite::{RECORD, built_in_name};
use freshet_value::format::oid::{UNCHECKED_TEXTS, system_type};
use freshet_value::format::{type_oid, with_modifier};
use freshet_value::known::{Known, find_built_in};
use freshet_value::typing::{array_type, common, element_type, unbounded};

use super::descriptor::{Descriptor, Member, composite_type};

/// The oid of `void`.
pub const VOID: u32 = 2278;
const CHAR: u32 = 18;
const NAME: u32 = 19;
const CHAR_ARRAY: u32 = 1002;
const NAME_ARRAY: u32 = 1003;
/// The types that are held as text, and have a [`Limit`] of their own.
pub(super) const NAMES_AND_CHARS: [u32; 4] = [CHAR, NAME, CHAR_ARRAY, NAME_ARRAY];
const ANY_ARRAY: u32 = 2277;
const ANY_ELEMENT: u32 = 2283;
const ANY_NON_ARRAY: u32 = 2776;
const ANY_ENUM: u32 = 3500;
const ANY_COMPATIBLE: u32 = 5077;
const ANY_COMPATIBLE_ARRAY: u32 = 5078;
const ANY_COMPATIBLE_NON_ARRAY: u32 = 5079;

/// What the two families of polymorphic types stand for in one call.
#[derive(Clone, Copy, Default)]
pub struct Polymorphism {
    element: Option<Type>,
    compatible: Option<Type>,
}

/// Turns the oids in a definition into types.
pub struct Types<'a> {
    pub routine: &'a Routine,
    /// For the columns of tables whose rows the function takes or gives.
    pub view: Option<&'a dyn View>,
    /// The types of the arguments. One that has the wanted oid is taken as it is.
    pub given: &'a [Type],
    pub polymorphism: Polymorphism,
}

/// Whether the type with this oid stands for that of an argument.
pub fn is_polymorphic(oid: u32) -> bool {
    matches!(oid, ANY_ARRAY | ANY_ELEMENT | ANY_NON_ARRAY | ANY_ENUM | ANY_COMPATIBLE..=ANY_COMPATIBLE_NON_ARRAY)
}

/// Whether the type with this oid stands for any array. A domain over one gives way to its base type.
pub fn is_polymorphic_array(oid: u32) -> bool {
    matches!(oid, ANY_ARRAY | ANY_COMPATIBLE_ARRAY)
}

/// Whether a function whose result has the type with this oid returns nothing.
pub fn is_void(oid: u32) -> bool {
    matches!(oid, VOID | EVENT_TRIGGER)
}

/// The type of a function that returns nothing. Its one value is the empty text.
pub fn void() -> Type {
    Type::Opaque(Interned::new(OpaqueType { name: built_in_name(VOID, "void"), ..OpaqueType::default() }))
}

/// The oid of the type beneath any domains.
pub fn base_oid(routine: &Routine, mut oid: u32) -> u32 {
    while let Some(domain) = routine.types.get(&oid).filter(|it| it.kind == 'd') {
        oid = domain.inner;
    }
    oid
}

/// Whether a value of the type with this oid may have fields.
pub fn may_be_row(routine: &Routine, oid: u32) -> bool {
    let base = base_oid(routine, oid);
    base == RECORD || is_polymorphic(base) || routine.types.get(&base).is_some_and(|it| matches!(it.kind, 'c' | 't'))
}

impl Polymorphism {
    /// From each parameter's type and its argument's. `None` if the arguments do not agree. See
    /// PostgreSQL's `check_generic_type_consistency`.
    pub fn of(pairs: impl IntoIterator<Item = (u32, Option<Type>)>) -> Option<Polymorphism> {
        let mut found = Polymorphism::default();
        for (wanted, given) in pairs {
            let Some(given) = given.map(unbounded).filter(|_| is_polymorphic(wanted)) else { continue };
            let element = match (wanted, given) {
                (ANY_ARRAY | ANY_COMPATIBLE_ARRAY, _) => element_type(given)?,
                (ANY_NON_ARRAY | ANY_COMPATIBLE_NON_ARRAY, Type::Array(_)) => return None,
                (ANY_ENUM, _) if !matches!(given, Type::Enum(_)) => return None,
                _ => given,
            };
            if wanted >= ANY_COMPATIBLE {
                found.compatible = Some(common(found.compatible.unwrap_or(element), element)?);
            } else if *found.element.get_or_insert(element) != element {
                return None;
            }
        }
        Some(found)
    }

    fn resolve(self, oid: u32) -> SqlResult<Type> {
        let message = "could not determine polymorphic type because input has type unknown";
        let element = if oid >= ANY_COMPATIBLE { self.compatible.or(Some(Type::Text)) } else { self.element };
        let element = element.ok_or_else(|| SqlError::new(SqlState::DATATYPE_MISMATCH, message))?;
        if matches!(oid, ANY_ARRAY | ANY_COMPATIBLE_ARRAY) { array_type(element) } else { Ok(element) }
    }
}

impl Types<'_> {
    /// The type with this oid. A domain is its base type.
    pub fn of(&self, oid: u32) -> SqlResult<Type> {
        if is_polymorphic(oid) {
            return self.polymorphism.resolve(oid);
        }
        if is_void(oid) {
            return Ok(void());
        }
        if UNCHECKED_TEXTS.contains(&oid) {
            return Err(self.refusal("an aclitem or a pg_node_tree"));
        }
        if let Some(ty) = system_type(oid).or_else(|| find_built_in(|known, _| known == oid)) {
            return Ok(ty);
        }
        let it = self.routine.types.get(&oid).ok_or_else(|| self.refusal("a row within another type"))?;
        let given = self.given.iter().copied().find(|&ty| type_oid(ty) == oid);
        let with_cast = |has_own_cast| {
            Type::Opaque(Interned::new(OpaqueType { name: it.name.clone(), has_own_cast, ..Default::default() }))
        };
        let opaque = || with_cast(Known::of(with_cast(false)).is_none());
        Ok(match it.kind {
            'c' | 't' => composite_type(it.name.clone(), &self.fields(it)?),
            _ if let Some(ty) = given => ty,
            'd' if it.modifier < 0 => self.of(it.inner)?,
            'd' => match self.of(it.inner)? {
                ty @ (Type::Numeric(_) | Type::Varchar(_) | Type::Char(_)) => with_modifier(ty, it.modifier),
                _ => return Err(self.refusal(&format!("the domain {}", it.name.spelled))),
            },
            'e' => Type::Enum(Interned::new(EnumType { name: it.name.clone(), labels: it.labels[..].into() })),
            'a' => self.of(it.inner).and_then(array_type).unwrap_or_else(|_| opaque()),
            'p' => return Err(self.refusal(&format!("the type {}", it.name.spelled))),
            _ if it.is_citext => Type::Citext(Interned::new(it.name.clone())),
            _ => opaque(),
        })
    }

    /// All that is known of the type with this oid. A polymorphic one is taken for no domain.
    pub fn describe(&self, oid: u32) -> SqlResult<Descriptor> {
        let kind = |oid| self.routine.types.get(&oid).map(|it| (it.kind, it.inner));
        let declared = match kind(oid) {
            Some(('d', _)) => Declared::Domain(oid),
            Some(('a', element)) if matches!(kind(element), Some(('d', _))) => Declared::Unknown,
            _ if oid == NAME => Declared::Name,
            _ if oid == CHAR => Declared::Char,
            _ => Declared::Base,
        };
        let limit = match base_oid(self.routine, oid) {
            NAME | NAME_ARRAY => Limit::Name,
            CHAR | CHAR_ARRAY => Limit::Char,
            _ => Limit::None,
        };
        let collation = self.routine.types.get(&oid).and_then(|it| it.collation.as_deref());
        let collation = collation.or((limit != Limit::None).then_some("C")).map(Into::into);
        Ok(Descriptor { ty: self.of(oid)?, facts: TypeFacts { collation, declared, limit } })
    }

    /// The enums, rows and the like that the definition names, to which its body may cast.
    pub fn named(&self) -> Vec<Type> {
        let own = self.routine.types.iter().filter(|(_, it)| matches!(it.kind, 'e' | 'c' | 't') || it.is_citext);
        own.filter_map(|(&oid, _)| self.of(oid).ok()).collect()
    }

    fn fields(&self, of: &RoutineType) -> SqlResult<Vec<Member>> {
        if of.kind == 'c' {
            let member = |field: &RoutineField| {
                let mut of = self.describe(field.type_oid)?;
                of.facts.collation = Some(field.collation.as_deref().unwrap_or(CollationDefinition::DEFAULT).into());
                // A field of a domain has no modifier of its own, and keeps the domain's.
                if field.modifier >= 0 {
                    (of.ty, of.facts.limit) = (with_modifier(of.ty, field.modifier), Limit::Modifier(field.modifier));
                }
                Ok(Member { name: field.name.clone(), of })
            };
            return of.fields.iter().map(member).collect();
        }
        let name = TableName::new(&*of.name.schema, &*of.name.name);
        let table = self.view.map(|view| view.table(&name.spelled())).transpose()?.flatten();
        let table = table.ok_or_else(|| self.refusal(&format!("the row of {name}, a table that is not replicated")))?;
        // PL/pgSQL fills a row by the places of its fields, however many values there are.
        if self.routine.language != "sql" && !table.excluded_columns.is_empty() {
            return Err(self.refusal(&format!("the row of {name}, a table with an excluded column")));
        }
        let oid = self.view.map(|view| Mirror::table_oid(table.id, view)).transpose()?.flatten().unwrap_or_default();
        Ok(table.columns.iter().map(|column| Member::of_column(column, oid)).collect())
    }

    fn refusal(&self, what: &str) -> SqlError {
        SqlError::unsupported(format_args!("function {}, which uses {what},", self.routine.name))
    }
}
