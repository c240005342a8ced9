//! Tells whether an object may have been made and dropped between two readings. It leaves no row that we could see, but
//! any session may count its own work, and two traces show there.
//!
//! - A session remembers a relation, a function or an operator that it has looked for in vain, and forgets that whenever
//!   it is told of a change to any of that kind. So we look for three that do not exist, and count whether that took a
//!   search. As with [parents](super::parents), word of a change may have reached the reading before, so it counts for two.
//! - A cast, a type or a collation leaves an entry in its catalog's index, until a scan has found it dead. So we count the
//!   entries, and again once that scan has done so. One is made before its transaction commits, so after a new entry, the
//!   end of each transaction that was open counts.
//!
//! Other things have these effects too, such as `ANALYZE` and temporary tables. A server that counts nothing is always taken
//! to have stirred.

use std::mem::replace;

use super::Connection;
use crate::Result;
use crate::translate::SourceSnapshot;

/// It must run in a transaction that began after the reading's snapshot.
pub(super) const SEARCH: &str = "EXECUTE searches";
/// Answers with [`Entries`]. It must run under the reading's snapshot, before anything else reads those catalogs.
pub(super) const COUNT: &str = "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; EXECUTE entries; \
     SET LOCAL enable_seqscan = DEFAULT; SET LOCAL enable_bitmapscan = DEFAULT";

const SEARCHES: &str = "pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass)
    + pg_stat_get_xact_numscans('pg_proc_proname_args_nsp_index'::regclass)
    + pg_stat_get_xact_numscans('pg_operator_oprname_l_r_n_index'::regclass)";

/// How many the first scan met, how many the second, and then the id of the next transaction.
pub(super) type Entries = (u64, u64, u64);

#[derive(Default)]
pub(super) struct Stirrings {
    has_searched: bool,
    /// `None` before the first reading.
    entries: Option<u64>,
    /// No transaction with this id or a later one had begun when there was last a new entry.
    suspects_end: u64,
}

impl Stirrings {
    pub async fn start(sql: &mut Connection) -> Result<Stirrings> {
        let sum = |term: fn(&str) -> String| ["pg_cast", "pg_type", "pg_collation"].map(term).join(" + ");
        let met = sum(|catalog| format!("pg_stat_get_xact_tuples_returned('{catalog}_oid_index'::regclass)"));
        let scan = sum(|catalog| format!("(SELECT count(oid) FROM {catalog} WHERE oid >= 16384)"));
        // The elements of an array are computed in order.
        let prepare = format!(
            "SET enable_indexscan = on;
             PREPARE searches AS SELECT to_json(counts[1] <> counts[3] OR NOT current_setting('track_counts')::bool)
             FROM (SELECT ARRAY[
                 {SEARCHES},
                 num_nulls(pg_filenode_relation(0, 1), to_regproc('\"no such function\"'), to_regoper('none')),
                 {SEARCHES}
             ] AS counts OFFSET 0) AS looked;
             PREPARE entries AS SELECT json_build_array(counts[3] - counts[1], counts[5] - counts[3], counts[6])
             FROM (SELECT ARRAY[{met}, {scan}, {met}, {scan}, {met}, (
                 SELECT later::text::int8 + age(later::xid) FROM pg_snapshot_xmax(pg_current_snapshot()) AS later
             )] AS counts OFFSET 0) AS counted"
        );
        sql.execute(&prepare).await?;
        Ok(Stirrings::default())
    }

    /// Takes each answer to [`SEARCH`], and says whether anything has stirred since the last reading.
    pub fn note_search(&mut self, has_searched: bool) -> bool {
        replace(&mut self.has_searched, has_searched) || has_searched
    }

    /// The same for [`COUNT`], with the snapshots of the last reading and of this one.
    pub fn note_count(&mut self, (met, left, next): Entries, last: &SourceSnapshot, this: &SourceSnapshot) -> bool {
        let is_news = self.entries.replace(left) != Some(met);
        if is_news {
            self.suspects_end = next;
        }
        let of_suspects = SourceSnapshot { next: this.next.min(self.suspects_end), running: this.running.clone() };
        is_news || !last.sees_all_of(&of_suspects)
    }
}
