//! A few functions of the catalog take or give whole rows, which our expressions cannot hold. Tools and the system's own
//! views use them in only a few ways, and each of those is rewritten here into SQL that means the same. Any other use is
//! left as it is, and so refused.

use std::ops::ControlFlow;

use sqlparser::ast::{
    self, AccessExpr, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, SelectItem,
    TableFactor, VisitorMut,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::print::printed;
use super::walk;
use crate::names::{identifier, unparenthesized};

const EXPAND_ARRAY: &str = "_pg_expandarray";
/// The first [`DOUBLING`] may write an argument out twice.
const FUNCTIONS: [&str; 13] = [
    EXPAND_ARRAY,
    "_pg_truetypid",
    "_pg_truetypmod",
    "pg_options_to_table",
    "pg_partition_ancestors",
    "pg_get_keywords",
    "pg_available_extensions",
    "ts_token_type",
    "pg_control_checkpoint",
    "pg_ls_waldir",
    "pg_stat_get_activity",
    "pg_stat_get_progress_info",
    "pg_stat_statements",
];
const DOUBLING: usize = 3;

pub fn are_needed(tokens: &[TokenWithSpan]) -> bool {
    let is_one = |name: &str| FUNCTIONS.iter().any(|function| function.eq_ignore_ascii_case(name));
    tokens.iter().any(|it| matches!(&it.token, Token::Word(word) if is_one(&word.value)))
}

pub fn expand(statement: &mut ast::Statement) {
    let mut expander = Expander { pairs: Vec::new() };
    let _ = walk::visit_expressions(statement, |expr| {
        expander
            .pairs
            .extend(field_of_column(expr).and_then(|(column, _)| Some(identifier(column.last()?).into_owned())));
        ControlFlow::<()>::Continue(())
    });
    let _ = walk::visit_mut(statement, &mut expander);
}

struct Expander {
    /// The columns whose fields are asked for. One that `_pg_expandarray` makes becomes two, such as `k.x` and `k.n`.
    pairs: Vec<String>,
}

impl VisitorMut for Expander {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        let split = |item: SelectItem| match &item {
            SelectItem::ExprWithAlias { expr, alias }
                if self.pairs.iter().any(|pair| *pair == identifier(alias))
                    && let Some(fields) =
                        ["x", "n"].map(|field| expanded(expr, field)).into_iter().collect::<Option<Vec<_>>>() =>
            {
                let named = |(expr, field)| SelectItem::ExprWithAlias { expr, alias: field_name(alias, field) };
                fields.into_iter().zip(["x", "n"]).map(named).collect()
            }
            SelectItem::UnnamedExpr(expr) if let Some((name, _)) = call(expr) => {
                vec![SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) }]
            }
            _ => vec![item],
        };
        select.projection = std::mem::take(&mut select.projection).into_iter().flat_map(split).collect();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Some(same) = same_as_expr(expr) {
            *expr = same;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let Some(same) = same_as_factor(factor) {
            *factor = same;
        }
        ControlFlow::Continue(())
    }
}

fn same_as_expr(expr: &Expr) -> Option<Expr> {
    if let Some((column, field)) = field_of_column(expr) {
        let (name, table) = column.split_last()?;
        return Some(Expr::CompoundIdentifier([table, &[field_name(name, &field)]].concat()));
    }
    if let Some((root, field)) = field_of(expr) {
        return expanded(root, &field);
    }
    let (name, arguments) = call(expr)?;
    let sql = match (&*name, &arguments[..]) {
        ("_pg_truetypid", [column, ty]) => {
            format!("CASE {ty}.typtype WHEN 'd' THEN {ty}.typbasetype ELSE {column}.atttypid END")
        }
        ("_pg_truetypmod", [column, ty]) => {
            format!("CASE {ty}.typtype WHEN 'd' THEN {ty}.typtypmod ELSE {column}.atttypmod END")
        }
        ("pg_partition_ancestors", [table]) => {
            format!(r#"pg_catalog.unnest(pg_catalog."partition ancestors"({table}))"#)
        }
        _ => return None,
    };
    parse(&sql, Parser::parse_expr)
}

fn same_as_factor(factor: &TableFactor) -> Option<TableFactor> {
    let TableFactor::Table { name, alias, args: Some(arguments), with_ordinality, .. } = factor else { return None };
    let (name, arguments) = (function_name(name)?, texts(&arguments.args)?);
    let default = Ident::with_quote('"', &name);
    let (table, columns) = alias.clone().map_or((default, Vec::new()), |alias| (alias.name, alias.columns));
    let table = printed(&table);
    let listed = |default: &str| match columns.iter().map(printed).collect::<Vec<_>>().join(", ") {
        none if none.is_empty() && default.is_empty() => String::new(),
        none if none.is_empty() => format!("({default})"),
        given => format!("({given})"),
    };
    // A bare string would be a parser's name, and not its oid.
    let is_string = |argument: &str| argument.starts_with('\'') && argument.ends_with('\'');
    let sql = match (&*name, &arguments[..], with_ordinality) {
        ("pg_get_keywords", [], false) => format!("pg_catalog.pg_get_keywords AS {table} {}", listed("")),
        // The mirror has an installed one twice.
        ("pg_available_extensions", [], false) => format!(
            "(SELECT DISTINCT ON (name) name::name, default_version, comment
              FROM pg_catalog.pg_get_available_extensions ORDER BY name) AS {table} {}",
            listed("")
        ),
        // These tables have other columns than the functions, so none can be renamed by its place.
        ("pg_control_checkpoint" | "pg_ls_waldir", [], false) | ("pg_stat_statements", [_], false)
            if columns.is_empty() =>
        {
            format!("pg_catalog.{name} AS {table}")
        }
        ("pg_stat_get_activity", [pid], false) if pid == "NULL" && columns.is_empty() => {
            format!("pg_catalog.pg_stat_activity AS {table}")
        }
        // No command that reports its progress in this way runs here.
        ("pg_stat_get_progress_info", [command], false) if command.starts_with('\'') && !command.contains("COPY") => {
            let counters = String::from_iter((1..=20).map(|number| format!(", NULL::int8 AS param{number}")));
            let row = format!("NULL::int4 AS pid, NULL::oid AS datid, NULL::oid AS relid{counters}");
            format!("(SELECT {row} WHERE false) AS {table} {}", listed(""))
        }
        ("pg_partition_ancestors", [of], _) => {
            let ordinality = if *with_ordinality { "WITH ORDINALITY" } else { "" };
            format!(
                r#"pg_catalog.unnest(pg_catalog."partition ancestors"({of})) {ordinality} AS {table} {}"#,
                listed("relid")
            )
        }
        ("pg_options_to_table", [options], false) => format!(
            r#"LATERAL (SELECT split_part("an option", '=', 1) AS option_name,
                   substr("an option", nullif(strpos("an option", '='), 0) + 1) AS option_value
               FROM pg_catalog.unnest({options}) AS "an option") AS {table} {}"#,
            listed("")
        ),
        ("ts_token_type", [parser], false) if !is_string(parser) => format!(
            r#"LATERAL (SELECT ("a token" ->> 'tokid')::int AS tokid, "a token" ->> 'alias' AS alias,
                   "a token" ->> 'description' AS description
               FROM pg_catalog.jsonb_array_elements(pg_catalog."token types"({parser})::jsonb) AS "the tokens" ("a token")) AS {table} {}"#,
            listed("")
        ),
        (EXPAND_ARRAY, [array], false) => format!(
            r#"LATERAL (SELECT "an element" AS x, "a place"::int AS n
               FROM pg_catalog.unnest({array}) WITH ORDINALITY AS "an array" ("an element", "a place")) AS {table} {}"#,
            listed("")
        ),
        _ => return None,
    };
    parse(&sql, Parser::parse_table_factor)
}

/// One field of what `_pg_expandarray` gives: an element, or its place.
fn expanded(expr: &Expr, field: &str) -> Option<Expr> {
    let (_, arguments) = call(expr).filter(|(name, _)| name == EXPAND_ARRAY)?;
    let sql = match (field, &arguments[..]) {
        ("x", [array]) => format!("pg_catalog.unnest({array})"),
        ("n", [array]) => format!("pg_catalog.generate_series(1, pg_catalog.cardinality({array}))"),
        _ => return None,
    };
    parse(&sql, Parser::parse_expr)
}

/// `(root).field`
fn field_of(expr: &Expr) -> Option<(&Expr, String)> {
    let Expr::CompoundFieldAccess { root, access_chain } = expr else { return None };
    let (Expr::Nested(root), [AccessExpr::Dot(Expr::Identifier(field))]) = (&**root, &access_chain[..]) else {
        return None;
    };
    Some((unparenthesized(root), identifier(field).into_owned()))
}

fn field_of_column(expr: &Expr) -> Option<(&[Ident], String)> {
    match field_of(expr).filter(|(_, field)| field == "x" || field == "n")? {
        (Expr::Identifier(column), field) => Some((std::slice::from_ref(column), field)),
        (Expr::CompoundIdentifier(column), field) => Some((column, field)),
        _ => None,
    }
}

fn field_name(column: &Ident, field: &str) -> Ident {
    Ident::with_quote('"', format!("{}.{field}", identifier(column)))
}

/// The name of one of these functions, and its arguments as SQL.
fn call(expr: &Expr) -> Option<(String, Vec<String>)> {
    let Expr::Function(ast::Function { name, args: FunctionArguments::List(list), over: None, .. }) = expr else {
        return None;
    };
    Some((function_name(name)?, texts(&list.args)?))
}

fn function_name(name: &ObjectName) -> Option<String> {
    let in_schema = |schema| crate::names::name_in_schema(name, schema);
    let name = in_schema(crate::names::PG_CATALOG).or_else(|| in_schema(crate::names::INFORMATION_SCHEMA))?;
    FUNCTIONS.contains(&&*name).then(|| name.into_owned())
}

/// `t.*` is given as `t`. `None` if an argument would be doubled again, as it could be at each of many levels.
fn texts(arguments: &[FunctionArg]) -> Option<Vec<String>> {
    let text = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(printed(expr)),
        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => Some(printed(table)),
        _ => None,
    };
    let is_final = |text: &String| !FUNCTIONS[..DOUBLING].iter().any(|name| text.to_ascii_lowercase().contains(name));
    arguments.iter().map(|argument| text(argument).filter(is_final)).collect()
}

fn parse<T>(sql: &str, read: fn(&mut Parser<'static>) -> Result<T, ParserError>) -> Option<T> {
    read(&mut Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).ok()?).ok()
}
