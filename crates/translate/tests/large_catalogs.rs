//! What the decoder says of the source's catalog leaves in runs that are bounded by bytes.

use freshet_translate::{Catalog, Sequencer};
use freshet_types::rights::{RelationRights, RightsChange};
use freshet_types::{Lsn, SourcePosition};

#[test]
fn grants_of_every_column_to_many_roles_leave_in_small_runs() {
    let column_readers = (1..200).map(|column| (column, (20_000..20_200).collect())).collect();
    let rights = RelationRights { column_readers, ..RelationRights::default() };
    let relations = (0..256).map(|oid| (oid, Some(rights.clone().into()))).collect();
    let change = RightsChange { relations, ..RightsChange::default() };
    let mut log = Sequencer::new(Lsn(1), Lsn(1), SourcePosition::default(), Catalog::default());
    log.tell_rights(&change, &change.changed);
    let lengths = Vec::from_iter(log.catalog_changes().iter().map(|run| run.length as usize));
    assert!(lengths.iter().all(|&length| length < 1 << 20));
    assert!(lengths.iter().sum::<usize>() >= change.to_changes().map(|row| row.len()).sum());
}
