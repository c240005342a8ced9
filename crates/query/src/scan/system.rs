//! A system table. The columns that a query uses are read whole, while it is planned.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use freshet_sql::statement::Context;
use freshet_sql::system::SystemRelation;
use freshet_types::database::View;

use crate::columns::{Builder, data_type};
use crate::error::external;

pub struct SystemScan {
    pub table: Arc<SystemRelation>,
    pub view: Arc<dyn View>,
    pub context: Context,
}

impl fmt::Debug for SystemScan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.table.name)
    }
}

#[async_trait]
impl TableProvider for SystemScan {
    /// `tableoid` comes last.
    fn schema(&self) -> SchemaRef {
        let own = self.table.columns.iter().map(|column| Field::new(&column.name, data_type(column.ty), true));
        let system = self.table.oid().map(|_| Field::new("tableoid", DataType::Int64, true));
        Arc::new(Schema::new(own.chain(system).collect::<Vec<_>>()))
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (schema, columns) = (self.schema(), &self.table.columns);
        let projection = projection.map(<[_]>::to_vec).unwrap_or_else(|| (0..schema.fields().len()).collect());
        let wanted: Vec<_> = projection.iter().copied().filter(|&index| index < columns.len()).collect();
        let (mut builders, mut rows): (Vec<_>, _) =
            (wanted.iter().map(|&at| Builder::new(columns[at].ty, 0)).collect(), 0);
        let scanned = self.table.scan(&wanted, &self.view, &self.context, |row| {
            rows += 1;
            Ok(builders.iter_mut().zip(row).try_for_each(|(builder, value)| builder.push(value.into()).map(drop))?)
        });
        scanned.map_err(external)?;
        let mut arrays: Vec<ArrayRef> = builders.into_iter().map(Builder::finish).collect();
        if let Some((place, oid)) = projection.iter().position(|&index| index == columns.len()).zip(self.table.oid()) {
            arrays.insert(place, Arc::new(Int64Array::from_value(oid.into(), rows)));
        }
        let (schema, options) =
            (Arc::new(schema.project(&projection)?), RecordBatchOptions::new().with_row_count(Some(rows)));
        let batch = RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?;
        Ok(MemorySourceConfig::try_new_exec(&[vec![batch]], schema, None)?)
    }
}
