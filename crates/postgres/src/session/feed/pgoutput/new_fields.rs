//! Asks the source whether composite types have gained fields, even in a transaction that is still open.

use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::{FieldCounts, Fields};

use super::xact_status::aborted_among;
use crate::Result;
use crate::connection::{Connection, array};

/// Compares the types with what is `known` of them. `writers` made the rows that await the answer.
///
/// Adding a field raises `relnatts` in the type's row of `pg_class`, and dropping one never lowers it.
/// Until that update commits, other sessions see the old row, with the updater in its `xmax`.
pub(super) async fn ask(sql: &mut Connection, known: &FieldCounts, writers: &[SourceXid]) -> Result<Fields> {
    let relations: Vec<Oid> = known.keys().copied().collect();
    let query = format!(
        "SELECT coalesce(json_agg(json_build_array(oid::int8, relnatts, xmax::text::int8)), '[]')
         FROM pg_class WHERE oid = ANY ({}::oid[])",
        array(&relations)
    );
    let found: Vec<(Oid, u16, SourceXid)> = sql.ask(&query).await?;
    if found.iter().map(|&(relation, fields, _)| (relation, fields)).collect::<FieldCounts>() != *known {
        return Ok(Fields::MayBeNew);
    }
    let updaters: Vec<SourceXid> = found.iter().map(|&(.., xmax)| xmax).filter(|&xmax| xmax != 0).collect();
    if !updaters.is_empty() && aborted_among(sql, &updaters).await?.len() < updaters.len() {
        return Ok(Fields::MayBeNew);
    }
    // Only the updater's own transaction could fill the field, so those rows were rolled back with it.
    // VACUUM erases an aborted updater, so this is asked even if there is none.
    Ok(Fields::AsKnown { except_for: aborted_among(sql, writers).await? })
}
