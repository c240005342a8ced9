//! Which table a name in a statement means. A name with no schema is looked for along the search path,
//! afresh at each execution.

use std::borrow::Cow;
use std::fmt;

use freshet_syntax::error::syntax_error;
pub use freshet_syntax::names::INFORMATION_SCHEMA;
use freshet_syntax::names::identifier;
pub use freshet_types::name::PG_CATALOG;
use freshet_types::name::{PUBLIC, split_names};
use freshet_types::settings::HIDDEN_SEARCH_PATH;
use freshet_types::{SqlError, SqlResult, SqlState, TableName};
use sqlparser::ast::{Ident, ObjectName};

pub const DATABASE: &str = "freshet";

/// Whether only system tables can be in the schema.
pub fn is_reserved(schema: &str) -> bool {
    [PG_CATALOG, INFORMATION_SCHEMA].contains(&schema)
}

pub fn undefined_schema(schema: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{schema}\" does not exist"))
}

/// The schemas that `search_path` names, whether or not they exist.
#[derive(Debug, Hash)]
pub struct SearchPath {
    schemas: Vec<String>,
    /// The source would not say what its default is. `schemas` is then PostgreSQL's usual `public`.
    is_hidden: bool,
}

impl Default for SearchPath {
    fn default() -> SearchPath {
        SearchPath::of(vec![PUBLIC.to_owned()])
    }
}

impl SearchPath {
    pub const EMPTY: SearchPath = SearchPath::of(Vec::new());

    /// The path that names these schemas.
    pub const fn of(schemas: Vec<String>) -> SearchPath {
        SearchPath { schemas, is_hidden: false }
    }

    /// Stands for a default that the source would not say. It finds what is built in, and a relation
    /// that only `public` has. Anything else that depends on the path is refused.
    pub fn hidden() -> SearchPath {
        SearchPath { is_hidden: true, ..SearchPath::default() }
    }

    /// Fails if the path is [hidden](SearchPath::hidden).
    pub fn check_known(&self) -> SqlResult<()> {
        if self.is_hidden { Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, HIDDEN_SEARCH_PATH)) } else { Ok(()) }
    }

    /// The same path with only the schemas that `is_kept` accepts.
    pub(crate) fn filtered(&self, is_kept: impl Fn(&&str) -> bool) -> SearchPath {
        SearchPath { schemas: self.named().filter(is_kept).map(str::to_owned).collect(), ..*self }
    }

    pub fn parse(setting: &str, user: &str) -> Option<SearchPath> {
        let names = if setting.trim().is_empty() { Vec::new() } else { split_names(setting, ',')? };
        let schemas = names.iter().map(|name| if name == "$user" { user } else { name });
        Some(SearchPath::of(schemas.map(str::to_owned).collect()))
    }

    pub fn named(&self) -> impl Iterator<Item = &str> + Send {
        self.schemas.iter().map(String::as_str)
    }

    /// `pg_catalog` comes first, unless it has been given another place.
    pub fn searched(&self) -> impl Iterator<Item = &str> + Send {
        self.named().all(|schema| schema != PG_CATALOG).then_some(PG_CATALOG).into_iter().chain(self.named())
    }
}

/// A table's name as a statement gives it.
#[derive(Clone, Debug)]
pub struct Reference<'a> {
    pub schema: Option<Cow<'a, str>>,
    pub table: Cow<'a, str>,
}

/// Whether the name came after ONLY, and so leaves out its table's descendants. The parser is given `ONLY t` as `ONLY.t`,
/// which can mean nothing else, since the word is reserved.
pub fn is_only(name: &ObjectName) -> bool {
    let is_keyword = |word: &Ident| word.quote_style.is_none() && word.value.eq_ignore_ascii_case("only");
    name.0.len() > 1 && name.0[0].as_ident().is_some_and(is_keyword)
}

impl<'a> Reference<'a> {
    pub fn of(name: &'a ObjectName) -> SqlResult<Reference<'a>> {
        Reference::within(name, DATABASE)
    }

    /// Takes a name that may begin with that of the session's `database`, as well as with [`DATABASE`].
    pub fn within(name: &'a ObjectName, database: &str) -> SqlResult<Reference<'a>> {
        if name.0.iter().any(|part| part.as_ident().is_none()) {
            return Err(SqlError::unsupported(format_args!("the name {name}")));
        }
        Reference::of_parts(
            name.0.iter().skip(is_only(name).into()).filter_map(|part| part.as_ident().map(identifier)),
            database,
        )
    }

    pub fn of_path(path: &'a [Ident]) -> SqlResult<Reference<'a>> {
        Reference::of_parts(path.iter().map(identifier), DATABASE)
    }

    pub fn of_parts(mut parts: impl DoubleEndedIterator<Item = Cow<'a, str>>, own: &str) -> SqlResult<Reference<'a>> {
        let (table, schema, database) = (parts.next_back().unwrap_or_default(), parts.next_back(), parts.next_back());
        match database {
            _ if table.is_empty() || schema.as_ref().is_some_and(|schema| schema.is_empty()) => {
                Err(syntax_error("zero-length delimited identifier"))
            }
            _ if parts.next().is_some() => Err(syntax_error("improper qualified name (too many dotted names)")),
            Some(database) if database != DATABASE && database != own => {
                Err(SqlError::unsupported("a reference to another database"))
            }
            _ => Ok(Reference { schema, table }),
        }
    }

    pub fn into_owned(self) -> Reference<'static> {
        Reference {
            schema: self.schema.map(|schema| schema.into_owned().into()),
            table: self.table.into_owned().into(),
        }
    }

    /// What it may mean. The first that exists is what it does.
    pub fn candidates<'s>(&'s self, path: &'s SearchPath) -> impl Iterator<Item = TableName<'s>> + Send {
        let searched = self.schema.is_none().then(|| path.searched()).into_iter().flatten();
        self.schema.as_deref().into_iter().chain(searched).map(|schema| TableName::new(schema, &*self.table))
    }

    /// Whether it can qualify a column of this table. One that has an alias has no schema.
    pub fn qualifies(&self, schema: Option<&str>, table: &str) -> bool {
        self.table == table && self.schema.as_deref().is_none_or(|wanted| schema == Some(wanted))
    }

    pub fn undefined(&self) -> SqlError {
        match &self.schema {
            Some(schema) if is_reserved(schema) => SqlError::unsupported(format_args!("the system table {self}"))
                .with_hint(format!("In psql, \\dv {schema}.* lists those that Freshet has.")),
            _ => SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{self}\" does not exist")),
        }
    }

    pub fn not_in_from(&self) -> SqlError {
        SqlError::new(SqlState::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{}\"", self.table))
    }
}

impl fmt::Display for Reference<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(f, "{schema}."))?;
        f.write_str(&self.table)
    }
}
