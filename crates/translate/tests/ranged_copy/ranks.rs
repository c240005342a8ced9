//! No two ranges of a table share a position in a replica's store.

use freshet_translate::copies::CopiedRows;
use freshet_translate::{Catalog, Sequencer};
use freshet_types::{Lsn, Record, Run, SourcePosition, TableId, Xid, copy};

#[test]
fn each_range_ranks_above_the_last_however_far_the_stream_has_gone() {
    let (table, mut ranks) = (TableId(1 << 32), Vec::new());
    for start in (12..64).map(|power| Lsn(table.0 + (1 << power) - 200)).chain([Lsn(u64::MAX - (1 << 42))]) {
        let mut log = Sequencer::new(start, start, SourcePosition::default(), Catalog::default());
        for _ in 0..8 {
            CopiedRows::new(vec![table]).add(&mut log, Run::pack(&copy::end(table)).unwrap());
        }
        let records = log.finish_frame().frame.records().unwrap();
        let begins = records.iter().filter(|it| matches!(it.record, Record::Begin));
        ranks.extend(begins.map(|begin| copy::range_rank(table, Xid(begin.start))));
    }
    assert!(ranks.is_sorted_by(|earlier, later| earlier < later) && ranks.last() < Some(&(table.0 - 2)));
    assert_eq!(ranks.len(), 53 * 8);
}
