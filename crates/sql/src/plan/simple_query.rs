//! Takes a plain SELECT apart, and refuses every clause that the parser knows and the binders here do not.

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast::{
    self, GroupByExpr, LimitClause, LockClause, LockType, ObjectName, OrderByKind, SetExpr, TableFactor, TableWithJoins,
};

use super::refuse;

/// One SELECT, apart from its WITH.
#[derive(Default)]
pub struct Clauses<'a> {
    pub is_distinct: bool,
    /// The expressions of DISTINCT ON.
    pub distinct_on: &'a [ast::Expr],
    pub items: &'a [ast::SelectItem],
    pub from: &'a [TableWithJoins],
    pub filter: Option<&'a ast::Expr>,
    pub groups: &'a [ast::Expr],
    pub having: Option<&'a ast::Expr>,
    pub windows: &'a [ast::NamedWindowDefinition],
    pub order: &'a [ast::OrderByExpr],
    pub limit: Option<&'a ast::Expr>,
    pub offset: Option<&'a ast::Expr>,
    pub locking: bool,
}

/// A query of at most one table, with no grouping.
pub struct SimpleQuery<'a> {
    pub items: &'a [ast::SelectItem],
    pub origin: Origin<'a>,
    pub filter: Option<&'a ast::Expr>,
    pub order: &'a [ast::OrderByExpr],
    pub limit: Option<&'a ast::Expr>,
    pub offset: Option<&'a ast::Expr>,
    pub locking: bool,
}

#[derive(Clone, Copy)]
pub enum Origin<'a> {
    Nothing,
    Table(Named<'a>),
    Function(Named<'a>, &'a [ast::FunctionArg]),
}

/// A table, or a table function, as FROM or UPDATE gives it.
#[derive(Clone, Copy)]
pub struct Named<'a> {
    pub name: &'a ObjectName,
    pub alias: Option<&'a ast::TableAlias>,
    pub arguments: Option<&'a [ast::FunctionArg]>,
}

impl<'a> Named<'a> {
    pub fn of(from: &'a TableWithJoins) -> SqlResult<Named<'a>> {
        refuse(&[(!from.joins.is_empty(), "a join here")])?;
        Named::of_factor(&from.relation)
    }

    pub fn of_factor(factor: &'a TableFactor) -> SqlResult<Named<'a>> {
        let TableFactor::Table {
            name,
            alias,
            args,
            with_hints,
            version: None,
            with_ordinality: false,
            partitions,
            json_path: None,
            sample: None,
            index_hints,
        } = factor
        else {
            return Err(SqlError::unsupported("anything but a plain table here"));
        };
        refuse(&[
            (!with_hints.is_empty() || !partitions.is_empty() || !index_hints.is_empty(), "a table hint"),
            (args.as_ref().is_some_and(|args| args.settings.is_some()), "SETTINGS"),
            (args.is_none() && alias.as_ref().is_some_and(|alias| !alias.columns.is_empty()), "renaming columns here"),
        ])?;
        Ok(Named { name, alias: alias.as_ref(), arguments: args.as_ref().map(|args| args.args.as_slice()) })
    }

    pub fn deleted_from(delete: &'a ast::Delete) -> SqlResult<Named<'a>> {
        match &delete.from {
            ast::FromTable::WithFromKeyword(tables) if tables.len() == 1 => Named::of(&tables[0]),
            _ => Err(SqlError::unsupported("DELETE from other than one table")),
        }
    }
}

impl<'a> SimpleQuery<'a> {
    /// Any other query is `0A000`.
    pub fn of(query: &'a ast::Query) -> SqlResult<SimpleQuery<'a>> {
        let Clauses {
            is_distinct, items, from, filter, groups, having, windows, order, limit, offset, locking, ..
        } = match body(query)? {
            SetExpr::Select(select) => Clauses::after_body(query)?.with_select(select)?,
            _ => return Err(SqlError::unsupported("a compound query here")),
        };
        refuse(&[
            (is_distinct || having.is_some(), "DISTINCT or HAVING here"),
            (from.len() > 1, "a join here"),
            (!groups.is_empty(), "GROUP BY here"),
            (!windows.is_empty(), "WINDOW here"),
        ])?;
        let origin = match from.first().map(Named::of).transpose()? {
            None => Origin::Nothing,
            Some(named @ Named { arguments: Some(arguments), .. }) => Origin::Function(named, arguments),
            Some(named) => Origin::Table(named),
        };
        Ok(SimpleQuery { items, origin, filter, order, limit, offset, locking })
    }
}

impl<'a> Clauses<'a> {
    /// Only ORDER BY, LIMIT and FOR UPDATE, which may follow any body.
    pub fn after_body(query: &'a ast::Query) -> SqlResult<Clauses<'a>> {
        refuse_foreign_clauses(query)?;
        let locking = match query.locks.as_slice() {
            [] => false,
            [LockClause { lock_type: LockType::Update, of: None, nonblock: None }] => true,
            [.., other] => return Err(SqlError::unsupported(other)),
        };
        let order = match &query.order_by {
            None => &[][..],
            Some(ast::OrderBy { kind: OrderByKind::Expressions(order), interpolate: None }) => order,
            Some(other) => return Err(SqlError::unsupported(other)),
        };
        let (limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => return Err(SqlError::unsupported("this form of LIMIT")),
        };
        let limit = match &query.fetch {
            None => limit,
            Some(ast::Fetch { with_ties: false, percent: false, quantity: Some(count) }) if limit.is_none() => {
                Some(count)
            }
            Some(_) => return Err(SqlError::unsupported("this form of FETCH here")),
        };
        Ok(Clauses { order, limit, offset, locking, ..Clauses::default() })
    }

    /// Adds the clauses of the body.
    pub fn with_select(self, select: &'a ast::Select) -> SqlResult<Clauses<'a>> {
        Ok(Clauses {
            groups: groups(select)?,
            is_distinct: select.distinct.is_some(),
            distinct_on: if let Some(ast::Distinct::On(keys)) = &select.distinct { keys } else { &[] },
            items: &select.projection,
            from: &select.from,
            filter: select.selection.as_ref(),
            having: select.having.as_ref(),
            windows: &select.named_window,
            ..self
        })
    }
}

/// The rows of a bare VALUES list.
pub fn values(query: &ast::Query) -> Option<&[ast::Parens<Vec<ast::Expr>>]> {
    let bare =
        query.order_by.is_none() && query.limit_clause.is_none() && query.fetch.is_none() && query.locks.is_empty();
    match body(query) {
        Ok(SetExpr::Values(values)) if bare => Some(&values.rows),
        _ => None,
    }
}

/// Leaves ORDER BY, LIMIT, FETCH and FOR UPDATE to the caller.
fn body(query: &ast::Query) -> SqlResult<&SetExpr> {
    refuse(&[(query.with.is_some(), "WITH here")])?;
    refuse_foreign_clauses(query).map(|()| &*query.body)
}

fn refuse_foreign_clauses(query: &ast::Query) -> SqlResult<()> {
    let ast::Query {
        with: _,
        body: _,
        order_by: _,
        limit_clause: _,
        fetch: _,
        locks: _,
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators,
    } = query
    else {
        return Err(SqlError::unsupported("a clause that PostgreSQL does not have"));
    };
    refuse(&[(!pipe_operators.is_empty(), "a pipe operator")])
}

/// The keys of GROUP BY, if the SELECT has no clause that [`Clauses`] lacks.
fn groups(select: &ast::Select) -> SqlResult<&[ast::Expr]> {
    let ast::Select {
        select_token: _,
        optimizer_hints: _,
        distinct: None | Some(ast::Distinct::Distinct | ast::Distinct::On(_)),
        select_modifiers: None,
        top: None,
        top_before_distinct: _,
        projection: _,
        exclude: None,
        into: None,
        from: _,
        lateral_views,
        prewhere: None,
        selection: _,
        connect_by,
        group_by: GroupByExpr::Expressions(groups, modifiers),
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window: _,
        qualify: None,
        window_before_qualify: _,
        value_table_mode: None,
        flavor: ast::SelectFlavor::Standard,
    } = select
    else {
        return Err(SqlError::unsupported("INTO here"));
    };
    let foreign = lateral_views.len() + connect_by.len() + cluster_by.len() + distribute_by.len() + sort_by.len();
    refuse(&[(!modifiers.is_empty(), "this GROUP BY"), (foreign > 0, "a clause that PostgreSQL does not have")])?;
    Ok(groups)
}
