//! Lets a statement outlast a new column, in the transaction that parsed it.
//!
//! On the source, a Parse locks its tables until the transaction ends, so a `*` keeps its meaning. A
//! replica holds no migration off. It runs the statement with the `*` spelled out as the client was told.

use std::sync::Arc;

use freshet_types::database::Transaction;
use sqlparser::ast::{Expr, Ident, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, Statement};

use crate::plan::Plan;
use crate::statement::{Context, OutputColumn};
use crate::syntax::{Wording, printed};

/// A plan for the present tables that has the signature of `plan`, if spelling out its `*` gives one.
pub async fn with_star_as_parsed(plan: &Plan, txn: &mut dyn Transaction, context: &Context) -> Option<Arc<Plan>> {
    let signature = plan.signature();
    let mut statement = Statement::clone(&plan.statement());
    let declared = signature.parameters.iter().copied().map(Some).collect();
    let starred = Wording { text: printed(&statement), declared };
    let (present, _) = Plan::prepare(&starred, plan.statement(), txn, context).await.ok()?;
    let told = signature.columns.as_deref()?;
    let star_end = spell_out(&mut statement, told)?;
    // Unless the star has only grown at its end, a name may have passed to another column.
    if !present.signature().columns.as_ref()?.starts_with(&told[..star_end]) {
        return None;
    }
    let wording = Wording { text: printed(&statement), ..starred };
    let (spelled, _) = Plan::prepare(&wording, statement.into(), txn, context).await.ok()?;
    (spelled.signature() == signature && plan.check_labels(&spelled).is_ok()).then_some(spelled)
}

/// Returns where the star's columns end. `None` unless the outermost select list has exactly one star.
fn spell_out(statement: &mut Statement, told: &[OutputColumn]) -> Option<usize> {
    let Statement::Query(query) = statement else { return None };
    let SetExpr::Select(select) = &mut *query.body else { return None };
    let items = &mut select.projection;
    let is_star = |at: &usize| matches!(items[*at], SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    let [at] = Vec::from_iter((0..items.len()).filter(is_star))[..] else { return None };
    let table: Vec<_> = match &items[at] {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
            name.0.iter().map(|part| part.as_ident().cloned()).collect::<Option<_>>()?
        }
        SelectItem::Wildcard(_) => Vec::new(),
        _ => return None,
    };
    let columns = told[at..].iter().take(told.len() + 1 - items.len()).map(|column| {
        let name = Ident::with_quote('"', &column.name);
        SelectItem::UnnamedExpr(match &table[..] {
            [] => Expr::Identifier(name),
            table => Expr::CompoundIdentifier([table, &[name]].concat()),
        })
    });
    let end = at + columns.len();
    items.splice(at..=at, columns);
    Some(end)
}
