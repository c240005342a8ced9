//! About how many rows a plan gives, and how many distinct values its columns are drawn from.
//!
//! A scan's conditions are tried on its table's sample, so any function and any correlation between them is allowed for.
//! Above the scans, conditions are taken to be independent.

use std::collections::HashMap;

use datafusion::arrow::array::{AsArray, BooleanArray};
use datafusion::arrow::compute::and;
use datafusion::common::{Column, DFSchema};
use datafusion::datasource::source_as_provider;
use datafusion::execution::SessionState;
use datafusion::functions_table::generate_series::{GenerateSeriesTable, GenericSeriesState};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, FetchType, LogicalPlan, Operator, TableScan};
use freshet_types::KeyRange;

use super::sample::{Sample, Samples};
use crate::functions::fence::is_fence;
use crate::scan::StoredTable;
use crate::scan::hierarchy::Hierarchy;
use crate::scan::ranges::key_ranges;

// For what nothing is known of.
const ROWS_GUESS: f64 = 1000.0;
const ROW_BYTES_GUESS: f64 = 100.0;
const SELECTIVITY_GUESS: f64 = 0.25;
const EXPANSION_GUESS: f64 = 20.0;

/// A scan of a few keys is not worth the taking of a sample.
const UNSAMPLED_BYTES_MAX: u64 = 64 << 10;

/// Products of estimates stay finite.
pub const ROWS_MAX: f64 = 1e18;

#[derive(Clone)]
pub struct Estimate {
    pub rows: f64,
    columns: HashMap<Column, Domain>,
}

/// The values that an expression had before any condition took rows away.
#[derive(Clone, Copy)]
pub struct Domain {
    pub distinct: f64,
    /// Of the table that they come from. Several of its columns together have no more values than this.
    pub table_rows: f64,
}

impl Default for Estimate {
    fn default() -> Estimate {
        Estimate::of_rows(ROWS_GUESS)
    }
}

impl Estimate {
    fn of_rows(rows: f64) -> Estimate {
        Estimate { rows: rows.max(1.0), columns: HashMap::new() }
    }

    pub fn joined(rows: f64, inputs: Vec<Estimate>) -> Estimate {
        Estimate { rows, columns: inputs.into_iter().flat_map(|input| input.columns).collect() }
    }

    /// Of any node but a scan.
    pub fn of(node: &LogicalPlan, mut inputs: Vec<Estimate>) -> Estimate {
        let all_rows: f64 = inputs.iter().map(|input| input.rows).sum();
        let Some(input) = inputs.pop() else {
            return match node {
                LogicalPlan::Values(values) => Estimate::of_rows(values.values.len() as f64),
                _ => node.max_rows().map_or_else(Estimate::default, |rows| Estimate::of_rows(rows as f64)),
            };
        };
        let named = |exprs: &[Expr]| {
            node.schema().columns().into_iter().zip(exprs.iter().map(|expr| input.domain(expr))).collect()
        };
        match node {
            LogicalPlan::Projection(projection) => Estimate { rows: input.rows, columns: named(&projection.expr) },
            _ if is_fence(node) => input,
            LogicalPlan::Filter(filter) => {
                let scanned = if let LogicalPlan::TableScan(scan) = &*filter.input { &scan.filters[..] } else { &[] };
                let conditions = split_conjunction(&filter.predicate).into_iter().filter(|it| !scanned.contains(it));
                let passing: f64 = conditions.map(|condition| input.selectivity(condition)).product();
                Estimate { rows: (input.rows * passing).max(1.0), ..input }
            }
            LogicalPlan::Aggregate(aggregate) => {
                let groups: f64 = aggregate.group_expr.iter().map(|key| input.domain(key).distinct).product();
                Estimate { rows: groups.min(input.rows), columns: named(&aggregate.group_expr) }
            }
            LogicalPlan::Limit(limit) if let Ok(FetchType::Literal(Some(rows))) = limit.get_fetch_type() => {
                Estimate { rows: input.rows.min(rows as f64).max(1.0), ..input }
            }
            LogicalPlan::Union(_) | LogicalPlan::Join(_) => {
                inputs.push(input);
                Estimate::joined(all_rows, inputs)
            }
            LogicalPlan::RecursiveQuery(_) => Estimate::of_rows((all_rows * EXPANSION_GUESS).min(ROWS_MAX)),
            LogicalPlan::Unnest(_) => Estimate { rows: (input.rows * EXPANSION_GUESS).min(ROWS_MAX), ..input },
            _ => input,
        }
    }

    pub fn of_scan(scan: &TableScan, samples: &Samples, session: &SessionState) -> Estimate {
        let Ok(source) = source_as_provider(&scan.source) else { return Estimate::default() };
        let tables = match (source.downcast_ref::<StoredTable>(), source.downcast_ref::<Hierarchy>()) {
            (Some(stored), _) => std::slice::from_ref(stored),
            (_, Some(hierarchy)) => &hierarchy.tables(&scan.filters),
            _ => return source.downcast_ref().and_then(series_rows).map_or_else(Estimate::default, Estimate::of_rows),
        };
        if let [stored] = tables
            && let ranges = key_ranges(&stored.table, &scan.filters)
            && ranges != [KeyRange::default()]
            && let bytes @ ..=UNSAMPLED_BYTES_MAX = stored.estimate_bytes(&ranges)
            && !samples.has(stored)
        {
            return Estimate::of_rows((bytes as f64 / ROW_BYTES_GUESS).max(ranges.len() as f64));
        }
        // The largest partition stands for all.
        let sizes: Vec<_> = tables.iter().map(|table| (table, table.estimate_bytes(&[KeyRange::default()]))).collect();
        let bytes: u64 = sizes.iter().map(|(_, bytes)| bytes).sum();
        let largest = sizes.iter().max_by_key(|(_, bytes)| bytes);
        let Some(sample) = largest.and_then(|&(table, bytes)| samples.of(table, bytes)) else {
            let mut whole = Estimate::of_rows(bytes as f64 / ROW_BYTES_GUESS);
            whole.rows = (whole.rows * scan.filters.iter().map(|it| whole.selectivity(it)).product::<f64>()).max(1.0);
            return whole;
        };
        let growth = (bytes + 1) as f64 / (sample.table_bytes + 1) as f64;
        let rows = (sample.table_rows * growth).max(1.0);
        let domain = |&distinct: &f64| Domain {
            distinct: if distinct > sample.table_rows / 10.0 { distinct * growth } else { distinct }.max(1.0),
            table_rows: rows,
        };
        let Ok(schema) = DFSchema::try_from_qualified_schema(scan.table_name.clone(), sample.rows.schema_ref()) else {
            return Estimate::of_rows(rows);
        };
        let whole =
            Estimate { rows, columns: schema.columns().into_iter().zip(sample.distinct.iter().map(domain)).collect() };
        Estimate { rows: (rows * whole.passing(&scan.filters, &sample, &schema, session)).max(1.0), ..whole }
    }

    /// The fraction of a table's rows that pass all of `conditions`.
    fn passing(&self, conditions: &[Expr], sample: &Sample, schema: &DFSchema, session: &SessionState) -> f64 {
        let sampled = sample.rows.num_rows();
        let try_on_sample = |condition: &Expr| {
            let condition = session.create_physical_expr(condition.clone(), schema).ok()?;
            Some(condition.evaluate(&sample.rows).ok()?.into_array(sampled).ok()?.as_boolean_opt()?.clone())
        };
        let fraction = |passed: &BooleanArray| passed.true_count() as f64 / sampled as f64;
        let (mut passed, mut if_independent, mut untried) = (BooleanArray::from(vec![true; sampled]), 1.0, 1.0);
        for condition in conditions {
            match (sampled > 0 && !condition.is_volatile()).then(|| try_on_sample(condition)).flatten() {
                Some(own) => {
                    if_independent *= if own.has_true() { fraction(&own) } else { self.selectivity(condition) };
                    passed = and(&passed, &own).expect("the arrays are equally long");
                }
                None => untried *= self.selectivity(condition),
            }
        }
        untried
            * if passed.has_true() { fraction(&passed) } else { f64::min(if_independent, 1.0 / (sampled + 1) as f64) }
    }

    /// A function is taken to keep its operands' values apart.
    pub fn domain(&self, expr: &Expr) -> Domain {
        let unknown = Domain { distinct: self.rows, table_rows: self.rows };
        let operands = expr.column_refs().into_iter().map(|column| *self.columns.get(column).unwrap_or(&unknown));
        operands.fold(Domain::CONSTANT, Domain::with)
    }

    fn selectivity(&self, condition: &Expr) -> f64 {
        match condition {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::Eq => 1.0 / self.domain(left).distinct.max(self.domain(right).distinct),
                Operator::And => self.selectivity(left) * self.selectivity(right),
                Operator::Or => (self.selectivity(left) + self.selectivity(right)).min(1.0),
                _ => guess_selectivity(condition),
            },
            Expr::InList(test) if !test.negated => (test.list.len() as f64 / self.domain(&test.expr).distinct).min(1.0),
            _ => guess_selectivity(condition),
        }
    }
}

fn series_rows(series: &GenerateSeriesTable) -> Option<f64> {
    let generator = series.as_generator(1).ok()?;
    let generator = generator.read();
    let series = generator.as_any().downcast_ref::<GenericSeriesState<i64>>()?;
    Some(((*series.end() as f64 - *series.start() as f64) / *series.step() as f64 + 1.0).min(ROWS_MAX))
}

pub fn guess_selectivity(condition: &Expr) -> f64 {
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: Operator::NotEq, .. }) | Expr::IsNotNull(_) | Expr::Not(_) => 0.9,
        _ => SELECTIVITY_GUESS,
    }
}

impl Domain {
    pub const CONSTANT: Domain = Domain { distinct: 1.0, table_rows: 1.0 };

    /// That of two values together.
    pub fn with(self, other: Domain) -> Domain {
        let table_rows = self.table_rows.max(other.table_rows);
        Domain { distinct: (self.distinct * other.distinct).min(table_rows), table_rows }
    }
}
