//! Tells whether an object may have been made and dropped between two readings. It leaves no row that we could see, but
//! any session may count its own work, and four traces show there.
//!
//! - A session remembers a relation, a function or an operator that it has looked for in vain, and forgets that whenever
//!   it is told of a change to any of that kind. So we look for three that do not exist, and count whether that took a
//!   search. As with [parents](crate::catalog::poller::parents), word of a change may have reached the reading before, so it counts for two.
//!   Likewise it forgets a role that has been altered, even if that is now as it was. `pg_roles` shows no `xmin` to tell that by.
//! - A cast or a collation leaves an entry in an index, until a scan has found it dead. A logical slot puts that off until
//!   we have read again. So it is a sign whenever a scan meets more entries than rows.
//! - So does a schema, or anything in one that is not temporary, but dead ones are common. So we count the entries, and again once
//!   our scan has been. One is made before its transaction commits, so after a new entry, the end of each transaction that was
//!   open counts. A standby does not list those, so there every reading counts until the last of them has ended.
//! - A dead entry that goes can offset one that comes. But a type or a relation changes an answer only if it hides a namesake,
//!   and dead entries of those are rare. So while any entry lacks a row, those count as a cast's do: a relation's if there is word of one.
//!
//! Word of a relation alone is a [faint](Sign::Faint) sign, since `ANALYZE`, `VACUUM`, `TRUNCATE` and temporary tables send it
//! too. A server that counts nothing is always taken to have stirred.
//!
//! Where the catalog is so large that older relations are in [buckets](super::buckets), the count is only of the entries with
//! newer oids. Those of temporary objects cannot be told from the others there, so they are a clear sign too. If that
//! keeps replicas from moving, the poller pays for the full count for a while.

use std::mem::replace;

use freshet_translate::pgoutput::Oid;
use freshet_translate::{Sign, SourceSnapshot};

use crate::Result;
use crate::catalog::without_comments;
use crate::connection::Connection;

/// Answers with [`Searches`]. It must run in a transaction that began after the reading's snapshot.
pub(crate) const SEARCH: &str = "EXECUTE searches";

const OF_RELATIONS: &str = "pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass)";
const OF_ROUTINES: &str = "pg_stat_get_xact_numscans('pg_proc_proname_args_nsp_index'::regclass)
    + pg_stat_get_xact_numscans('pg_operator_oprname_l_r_n_index'::regclass)";
const OF_ROLES: &str = "pg_stat_get_xact_numscans('pg_authid_oid_index'::regclass)";
/// Looks up each role that has an attribute whose loss would take rights from it.
const FIND_ROLES: &str =
    "(SELECT count(pg_get_userbyid(oid)) FROM pg_roles WHERE rolsuper OR rolbypassrls OR rolinherit)";

const RARE_INDEXES: [&str; 2] = ["pg_cast_oid_index", "pg_collation_oid_index"];
const RARE_SCAN: &str =
    "(SELECT count(*) FROM pg_cast WHERE oid >= 16384) + (SELECT count(*) FROM pg_collation WHERE oid >= 16384)";

const INDEXES: [&str; 3] = ["pg_type_typname_nsp_index", "pg_depend_reference_index", "pg_namespace_oid_index"];
/// Of those indexes. Nothing depends on `pg_catalog`, so its types are counted apart.
const SCAN: &str = "(SELECT count(*) FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace)
    + (SELECT sum(1 + (
           SELECT count(*) FROM pg_depend
           WHERE refclassid = 'pg_namespace'::regclass AND refobjid = schema.oid AND nspname !~ '^pg_(toast_)?temp'
       ))::int8 FROM pg_namespace AS schema WHERE oid >= 'pg_catalog'::regnamespace)";

/// The catalogs whose entries are counted instead, by their indexes of oids, if only the newer ones are.
const BY_OID: [&str; 3] = ["pg_class", "pg_type", "pg_namespace"];

/// The placeholders of `hiders.sql`.
const HIDERS: [&str; 4] = ["$CATALOG", "$NAME", "$SCHEMA", "$MAY_BE_HIDDEN"];
const TYPES: [&str; 4] = [
    "pg_type",
    "typname",
    "typnamespace",
    "oid = ANY (ARRAY(SELECT DISTINCT enumtypid FROM pg_enum) || ARRAY(SELECT oid FROM pg_type WHERE typname = 'citext') || ARRAY(
         SELECT oid FROM pg_type WHERE oid < 16384 AND typnamespace = 'pg_catalog'::regnamespace AND typcategory NOT IN ('A', 'C')
     ))",
];
const RELATIONS: [&str; 4] =
    ["pg_class", "relname", "relnamespace", "relkind IN ('r', 'p', 'v', 'm') AND relpersistence <> 't'"];

/// Whether there was one for the relation, and one for the function, the operator or a role.
pub(crate) type Searches = (bool, bool);
/// Whether a cast, a collation or a type's namesake has one and no row, and whether a relation's namesake has. Of the others, how
/// many the first scan met, how many the second, and how many have rows. Then the id of the next transaction, and on a standby that
/// of the oldest.
pub(crate) type Entries = (bool, bool, u64, u64, u64, u64, Option<u64>);

#[derive(Default)]
pub(crate) struct Stirrings {
    last_search: Option<Sign>,
    /// `None` before the first reading, and after one whose two scans differed.
    entries: Option<u64>,
    /// No transaction with this id or a later one had begun when there was last a new entry.
    suspects_end: u64,
    /// On a standby, one of the earlier ones may have been open at the last reading.
    may_have_suspects: bool,
    /// Every entry that the last count met had a row, so none can go before the next.
    is_count_exact: bool,
    /// At the last count, a relation's namesake had an entry and no row.
    may_have_hidden_relation: bool,
    /// The lowest oid whose entries are counted, or zero before any statement is prepared.
    first_counted: Oid,
}

impl Stirrings {
    pub async fn start(sql: &mut Connection) -> Result<Stirrings> {
        let prepare = format!(
            "SET enable_indexscan = on; PREPARE entries AS SELECT; PREPARE entries_and_hiders AS SELECT;
             PREPARE searches AS SELECT json_build_array(
                 counts[1] <> counts[4], counts[2] <> counts[5] OR NOT current_setting('track_counts')::bool
             ) FROM (SELECT ARRAY[
                 {OF_RELATIONS}, {OF_ROUTINES} + {OF_ROLES},
                 num_nulls(pg_filenode_relation(0, 1), to_regproc('\"no such function\"'), to_regoper('none'), {FIND_ROLES}),
                 {OF_RELATIONS}, {OF_ROUTINES} + {OF_ROLES}
             ] AS counts OFFSET 0) AS looked"
        );
        sql.execute(&prepare).await?;
        let (mut stirrings, first) = (Stirrings::default(), sql.first_own_oid().await?);
        stirrings.count_from(sql, first).await?;
        Ok(stirrings)
    }

    /// From the next reading on, counts only the entries from this oid on, unless it is the first of all.
    pub async fn count_from(&mut self, sql: &mut Connection, first: Oid) -> Result<()> {
        if replace(&mut self.first_counted, first) == first {
            return Ok(());
        }
        (self.entries, self.is_count_exact) = (None, false);
        let met_in = |index: &str| format!("pg_stat_get_xact_tuples_returned('{index}'::regclass)");
        let rare_met = RARE_INDEXES.map(met_in).join(" + ");
        let hiders = |index, words: [&str; 4]| {
            let query = without_comments(include_str!("hiders.sql")).replace("$MET", &met_in(index));
            HIDERS.iter().zip(words).fold(query, |query, (placeholder, word)| query.replace(placeholder, word))
        };
        let (met, scan, of_relations) = if first == sql.first_own_oid().await? {
            (INDEXES.map(met_in), SCAN.into(), hiders("pg_class_relname_nsp_index", RELATIONS))
        } else {
            let scans = BY_OID.map(|catalog| format!("(SELECT count(*) FROM {catalog} WHERE oid >= '{first}')"));
            let any_lacks_row = "counts[3] - counts[1] <> counts[4]".into();
            (BY_OID.map(|catalog| met_in(&format!("{catalog}_oid_index"))), scans.join(" + "), any_lacks_row)
        };
        let met = met.join(" + ");
        // The elements of an array are computed in order.
        let entries = |of_types: &str, of_relations: &str| {
            format!(
                "SELECT json_build_array(
                     counts[9] - counts[7] <> counts[8] OR ({of_types}), ({of_relations}),
                     counts[3] - counts[1], counts[5] - counts[3], counts[4], counts[6],
                     CASE WHEN pg_is_in_recovery() THEN pg_snapshot_xmin(pg_current_snapshot())::text::int8 END)
                 FROM (SELECT ARRAY[{met}, {scan}, {met}, {scan}, {met}, (
                     SELECT later::text::int8 + age(later::xid) FROM pg_snapshot_xmax(pg_current_snapshot()) AS later
                 ), {rare_met}, {RARE_SCAN}, {rare_met}] AS counts OFFSET 0) AS counted"
            )
        };
        let prepare = format!(
            "DEALLOCATE entries; DEALLOCATE entries_and_hiders; PREPARE entries AS {}; PREPARE entries_and_hiders AS {}",
            entries("false", "false"),
            entries(&hiders("pg_type_typname_nsp_index", TYPES), &of_relations)
        );
        sql.execute(&prepare).await.map(drop)
    }

    /// Answers with [`Entries`]. It must run under the reading's snapshot, before anything else reads those catalogs. It leaves
    /// the planner keeping to indexes.
    pub fn count(&self) -> String {
        let statement = if self.is_count_exact { "entries" } else { "entries_and_hiders" };
        format!("SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; EXECUTE {statement}")
    }

    /// Takes each answer to [`SEARCH`], after that reading's count, and says whether anything has stirred since the last reading.
    pub fn note_search(&mut self, (for_relation, for_routine): Searches) -> Option<Sign> {
        let sign = for_routine.then_some(Sign::Clear).or(for_relation.then_some(Sign::Faint));
        let sign = replace(&mut self.last_search, sign).max(sign);
        sign.map(|sign| if self.may_have_hidden_relation { Sign::Clear } else { sign })
    }

    /// The same for [`Stirrings::count`], with the snapshots of the last reading and of this one.
    pub fn note_count(&mut self, entries: Entries, last: &SourceSnapshot, this: &SourceSnapshot) -> Option<Sign> {
        let (has_rare_trace, may_have_hidden_relation, met, left, rows, next, oldest_on_standby) = entries;
        (self.may_have_hidden_relation, self.is_count_exact) = (may_have_hidden_relation, met == rows && left == rows);
        // An entry may come between the two scans, and the second may drop what the first could not.
        let steady = (met == left).then_some(left);
        let is_news = replace(&mut self.entries, steady) != Some(met) || steady.is_none();
        if is_news {
            self.suspects_end = next;
        }
        let of_suspects = SourceSnapshot { next: this.next.min(self.suspects_end), running: this.running.clone() };
        let may_have_suspects = oldest_on_standby.is_some_and(|oldest| oldest < self.suspects_end);
        let may_have_ended = replace(&mut self.may_have_suspects, may_have_suspects);
        (has_rare_trace || is_news || may_have_ended || !last.sees_all_of(&of_suspects)).then_some(Sign::Clear)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether each reading is a sign. Transaction 10 begins during the second, and has ended by the fifth.
    fn signs(counts: [(u64, u64); 6]) -> Vec<bool> {
        let snapshot = |reading| SourceSnapshot { next: if reading < 4 { 10 } else { 11 }, running: Vec::new() };
        let mut stirrings = Stirrings::default();
        let note = |(reading, (met, left)): (u32, _)| {
            let entries = (false, false, met, left, 5, if reading < 1 { 10 } else { 11 }, None);
            stirrings.note_count(entries, &snapshot(reading.saturating_sub(1)), &snapshot(reading)).is_some()
        };
        (0..).zip(counts).map(note).collect()
    }

    #[test]
    fn a_transaction_that_makes_no_entry_is_no_sign() {
        assert_eq!(signs([(5, 5); 6])[1..], [false; 5]);
    }

    #[test]
    fn an_entry_that_comes_between_the_two_scans_is_a_sign_when_its_transaction_ends() {
        assert_eq!(signs([(5, 5), (5, 6), (6, 6), (6, 6), (6, 6), (6, 6)])[3..], [false, true, false]);
    }

    #[test]
    fn word_of_a_relation_is_a_clear_sign_beside_the_dead_entry_of_a_namesake() {
        let (mut stirrings, snapshot) = (Stirrings::default(), SourceSnapshot::default());
        let mut read = |has_entry, has_word| {
            let counted = stirrings.note_count((false, has_entry, 5, 5, 4, 10, None), &snapshot, &snapshot);
            stirrings.note_search((has_word, false)).max(counted)
        };
        read(false, false);
        assert!(
            [read(true, false), read(false, true), read(true, true)] == [None, Some(Sign::Faint), Some(Sign::Clear)]
        );
    }

    #[test]
    fn a_new_entry_does_not_pass_for_one_that_only_the_second_scan_dropped() {
        assert!(signs([(7, 6), (6, 6), (6, 6), (6, 6), (6, 6), (6, 6)])[4]);
    }
}
