//! Reads a table through one of its secondary indexes, when its conditions or the keys of a join leave few rows.
//!
//! That is decided as the scan begins, once the joins' keys are known. All the rows are fetched before any is given, so if the
//! index is not ready, or gives up, or finds more than it promised, the table is scanned after all. As with a sieve, the query's
//! own filter or join still sees every row.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use freshet_sql::memory::Claim;
use freshet_sql::plan::{Narrowest, narrowest_probe};
use freshet_sql::scalar::Expr as Node;
use freshet_sql::statement::Context;
use freshet_types::database::Scan;
use freshet_types::index::{Found, IndexRead};
use freshet_types::{SqlResult, Table, Type, row};
use freshet_value::compare::Comparison;
use tokio::sync::OnceCell;
use tokio::task::coop::consume_budget;

use super::StoredTable;
use crate::columns::{self, Reader, data_type, stored_place};
use crate::functions::bound::comparison_of;
use crate::functions::operation::Operation;

/// How many rows a scan reads in the time that it takes to fetch one through an index, on each of its threads.
const SCANNED_ROWS_PER_FETCH: usize = 500;
/// Estimating the rows of one key of a join can take 0.4 ms, and is wasted if they are many. So a key counts as so many
/// fetches, which keeps that waste to a fraction of the scan (journal/348).
const FETCHES_PER_KEY: usize = 256;
/// So many keys are always worth an estimate.
const KEYS_MIN: usize = 4;
/// The pool does not see the first so many bytes of the rows that have been fetched.
const UNCLAIMED_BYTES_MAX: usize = 2 << 20;
const FETCHED_BYTES_MAX: usize = 64 << 20;
const FETCHED_ROWS_MAX: usize = 16_384;
/// How many versions a probe may look at in vain.
const WASTE_MAX: u64 = 100_000;

#[derive(Default)]
struct Fetched {
    /// Each has its key, and of its row only the columns that are read.
    rows: Vec<(Vec<u8>, Vec<u8>)>,
    claims: Vec<Claim>,
}

/// The partitions of one scan share it.
pub struct ByIndex {
    source: StoredTable,
    /// Those of the scan's filters that an index might serve.
    conditions: Vec<Node>,
    places: Arc<[usize]>,
    rows_max: usize,
    context: Arc<Context>,
    fetched: OnceCell<Option<Arc<Fetched>>>,
}

impl ByIndex {
    /// For a scan whose every thread would read about `rows` rows. `None` if no index could be of use.
    pub fn new(
        source: &StoredTable,
        projection: &[usize],
        filters: &[Expr],
        rows: usize,
        context: Arc<Context>,
    ) -> Option<Arc<ByIndex>> {
        let rows_max = (rows / SCANNED_ROWS_PER_FETCH).min(FETCHED_ROWS_MAX);
        if source.table.indexes.is_empty() || rows_max == 0 {
            return None;
        }
        let conditions = filters.iter().filter_map(|filter| Some(raised(filter, &source.table)?.0)).collect();
        let mut places = Vec::from_iter(projection.iter().map(|&index| stored_place(&source.table, index)));
        places.sort_unstable();
        places.dedup();
        let (source, places) = (source.clone(), places.into());
        Some(Arc::new(ByIndex { source, conditions, places, rows_max, context, fetched: OnceCell::new() }))
    }

    /// One partition's rows, or `None` if the table must be scanned. The first partition gets them all, in key order.
    /// `keys` has some of the table's columns, each with the only values that matter.
    pub async fn scan(&self, partition: usize, keys: &[(usize, Vec<ArrayRef>)]) -> SqlResult<Option<Box<dyn Scan>>> {
        let fetched =
            self.fetched.get_or_try_init(async || self.fetch(keys).await.map(|rows| rows.map(Arc::from))).await?;
        let fetched = fetched.clone().map(|rows| if partition == 0 { rows } else { Arc::default() });
        Ok(fetched.map(|fetched| Box::new(FetchedRows { fetched, given: 0 }) as _))
    }

    /// Whether the scan has begun, and goes through an index.
    pub fn is_used(&self) -> bool {
        matches!(self.fetched.get(), Some(Some(_)))
    }

    async fn fetch(&self, keys: &[(usize, Vec<ArrayRef>)]) -> SqlResult<Option<Fetched>> {
        let StoredTable { view, table } = &self.source;
        let are_few = |values: &[ArrayRef]| {
            values.iter().map(Array::len).sum::<usize>() <= self.rows_max.div_ceil(FETCHES_PER_KEY).max(KEYS_MIN)
        };
        let of_joins = keys
            .iter()
            .filter(|(_, values)| are_few(values))
            .filter_map(|(column, values)| is_among(*column, values, table));
        let conditions = Vec::from_iter(self.conditions.iter().cloned().chain(of_joins));
        let narrowest = narrowest_probe(table, &conditions, &**view, &self.context);
        let Some(Narrowest { index, probe, .. }) = narrowest.filter(|it| it.rows <= self.rows_max as f64) else {
            return Ok(None);
        };
        let read = IndexRead {
            index,
            places: Some(self.places.clone()),
            waste_max: WASTE_MAX,
            interrupt: Arc::new(self.context.interrupt.clone()),
            memory: Some(self.context.runtime.memory.clone()),
        };
        let Some(mut scan) = view.scan_index(table.id, read) else { return Ok(None) };
        scan.seek(probe);
        let (mut fetched, mut bytes, mut allowed_bytes) = (Fetched::default(), 0, UNCLAIMED_BYTES_MAX);
        while bytes <= FETCHED_BYTES_MAX && fetched.rows.len() <= self.rows_max {
            match scan.next()? {
                Found::Row { key, row } => {
                    let mut projected = Vec::new();
                    row::project(row, &self.places, &mut projected)?;
                    bytes += 2 * size_of::<Vec<u8>>() + key.len() + projected.capacity();
                    if bytes > allowed_bytes {
                        let more = (bytes - allowed_bytes).max(UNCLAIMED_BYTES_MAX);
                        let Some(claim) = self.context.runtime.memory.for_fetched_rows(more) else { break };
                        fetched.claims.push(claim);
                        allowed_bytes += more;
                    }
                    fetched.rows.push((key.to_vec(), projected));
                }
                Found::End => {
                    fetched.rows.sort_unstable();
                    return Ok(Some(fetched));
                }
                Found::GaveUp => break,
            }
            consume_budget().await;
        }
        Ok(None)
    }
}

impl fmt::Debug for ByIndex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("ByIndex").field(&self.conditions).finish()
    }
}

/// Whether DataFusion's comparison of such values, as they are stored, is the evaluator's.
fn is_compared_as_stored(ty: Type) -> bool {
    use Type::*;
    matches!(ty, Bool | Int2 | Int4 | Int8 | Date | Timestamp | TimestampTz | Time | Text | Varchar(_) | Bytea | Uuid)
}

/// The condition that a column has one of `values`.
fn is_among(column: usize, values: &[ArrayRef], table: &Table) -> Option<Node> {
    let ty = Some(table.columns[column].ty).filter(|ty| is_compared_as_stored(*ty))?;
    let mut options = Vec::new();
    for values in values {
        for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
            let operands = [Node::Column(column), Node::Constant(Reader::new(values, ty).field(row).to_value().ok()?)];
            options.push(Node::Compare { comparison: Comparison::Equal, operands: operands.into() });
        }
    }
    (!options.is_empty()).then_some(Node::Or(options))
}

/// The scalar expression from which `expr` was lowered, and its type. Only the forms that can match an index are known.
fn raised(expr: &Expr, table: &Table) -> Option<(Node, Type)> {
    let operand = |expr: &Expr, ty: Type| match expr.as_literal() {
        Some(literal) => {
            (literal.data_type() == data_type(ty)).then(|| columns::value(literal, ty).ok())?.map(Node::Constant)
        }
        None => Some(raised(expr, table)?.0),
    };
    let compared = |value: &Expr, operator: Operator, constant: &Expr| {
        let (value, ty) =
            raised(value, table).filter(|(_, ty)| is_compared_as_stored(*ty) && constant.as_literal().is_some())?;
        Some(Node::Compare { comparison: comparison_of(operator)?, operands: [value, operand(constant, ty)?].into() })
    };
    let condition = match expr {
        Expr::Column(column) => {
            return table.column_index(&column.name).map(|index| (Node::Column(index), table.columns[index].ty));
        }
        Expr::ScalarFunction(call) => {
            return call.func.inner().downcast_ref::<Operation>()?.over(|index, ty| operand(&call.args[index], ty));
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let connect = if *op == Operator::And { Node::And } else { Node::Or };
            connect(vec![operand(left, Type::Bool)?, operand(right, Type::Bool)?])
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            compared(left, *op, right).or_else(|| compared(right, op.swap()?, left))?
        }
        Expr::InList(test) if !test.negated && !test.list.is_empty() => {
            Node::Or(test.list.iter().map(|item| compared(&test.expr, Operator::Eq, item)).collect::<Option<_>>()?)
        }
        Expr::Not(condition) => Node::Not(raised(condition, table)?.0.into()),
        Expr::IsNull(value) => Node::IsNull(raised(value, table)?.0.into()),
        Expr::IsNotNull(value) => Node::Not(Node::IsNull(raised(value, table)?.0.into()).into()),
        _ => return None,
    };
    Some((condition, Type::Bool))
}

struct FetchedRows {
    fetched: Arc<Fetched>,
    given: usize,
}

impl Scan for FetchedRows {
    fn next(&mut self) -> SqlResult<Option<(&[u8], &[u8])>> {
        self.given += 1;
        Ok(self.fetched.rows.get(self.given - 1).map(|(key, row)| (&key[..], &row[..])))
    }
}
