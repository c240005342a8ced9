//! Finds the first thing that keeps a table from being followed, and what mends it.
//!
//! A remedy is run as it is printed. So none makes the user a superuser, and one that changes what
//! other subscribers get says so.

use super::Judging;
use super::choice::{Candidate, has_rows};
use super::kept_off::Withheld;
use super::rights::leads_to_superuser;
use super::table::{Column, Table};
use crate::pgoutput::Oid;
use crate::schema::Obstacle;
use crate::system_catalog::rows::{PgAuthid, PgClass, PgIndex};

/// PostgreSQL's `is_publishable_class` passes over tables with lower oids, even if a publication lists them.
const FIRST_PUBLISHABLE_OID: Oid = 16384;
const OR_ANOTHER: &str = ", or, if other subscribers rely on it as it is, give --publication another";
const CORRECT_COLUMNS: &str =
    "correct --exclude-columns, and restart the decoder with --lift exclude-columns=THE_OLD_ENTRY";

type Check = Result<(), Obstacle>;

fn fail(reason: impl Into<String>, remedy: impl Into<String>) -> Check {
    Err(Obstacle { reason: reason.into(), remedy: remedy.into() })
}

/// The checks of one table.
struct Checks<'a> {
    judging: &'a Judging<'a>,
    table: &'a Table<'a>,
    class: &'a PgClass,
    /// The table's, as SQL.
    name: String,
}

impl Judging<'_> {
    pub(super) fn obstacle(&self, table: &Table) -> Option<Obstacle> {
        let class = &table.candidate.class;
        Checks { judging: self, table, class, name: self.name_of(class) }.all().err()
    }
}

impl Checks<'_> {
    fn all(&self) -> Check {
        let has_rows = has_rows(self.class);
        let is_publishable = self.class.relkind == b'r';
        self.judging.obstacle_of_extensions(self.class).map_or(Ok(()), Err)?;
        self.hierarchy()?;
        if self.class.relkind == b'f' {
            return fail("it is a foreign table", "move its rows to an ordinary table");
        }
        if has_rows && self.class.relpersistence != b'p' {
            return fail("it is unlogged", format!("run ALTER TABLE {} SET LOGGED", self.name));
        }
        if self.class.relkind == b'm' {
            self.materialized_view()?;
        }
        if is_publishable && !self.reads_wal() {
            self.origin()?;
            self.identity()?;
            self.generated_columns()?;
        }
        if has_rows {
            self.rights()?;
        }
        if is_publishable {
            self.publication()?;
        }
        self.excluded_columns()?;
        if has_rows {
            self.key_types()?;
        }
        self.renamed_columns()?;
        self.column_types()
    }

    fn reads_wal(&self) -> bool {
        self.judging.judge.rules.choices.reads_wal
    }

    fn quote(&self, name: &str) -> String {
        self.judging.judge.facts.quote(name)
    }

    fn user(&self) -> String {
        self.quote(&self.judging.rights.user.rolname)
    }

    fn alter_publication(&self) -> String {
        let name = self.judging.judge.rules.publication.as_deref().unwrap_or_default();
        format!("ALTER PUBLICATION {}", self.quote(name))
    }

    fn key_columns(&self) -> impl Iterator<Item = &Column<'_>> {
        let key = self.table.key.as_ref().map_or(&[][..], PgIndex::key_columns);
        self.table.columns.iter().filter(|column| key.contains(&column.row.attnum))
    }

    /// Of the columns for which `holds` is true, the first by its name as SQL.
    fn first_column(&self, holds: impl Fn(&Column) -> bool) -> Option<(String, &Column<'_>)> {
        let columns = self.table.columns.iter().filter(|column| holds(column));
        columns.map(|column| (self.quote(&column.row.attname), column)).min_by(|one, other| one.0.cmp(&other.0))
    }

    fn hierarchy(&self) -> Check {
        if let Some(child) = &self.table.excluded_child {
            return fail(format!("it includes the rows of {child}, which is excluded"), "exclude both or neither");
        }
        let subject = match &self.table.candidate.guard {
            _ if !self.judging.judge.rules.choices.keeps_guarded_tables_off() => return Ok(()),
            _ if self.class.relrowsecurity => "it".into(),
            Some(guard) => format!("it holds rows of {guard}, which"),
            None => return Ok(()),
        };
        fail(
            format!("{subject} has row security, and this stream has kept such rows off its nodes since release 0.1.0"),
            "start the decoder once with --lift row-security, and replicas will store them and apply the policies",
        )
    }

    fn materialized_view(&self) -> Check {
        let name = &self.name;
        if !self.class.relispopulated {
            return fail("it has not been populated", format!("run REFRESH MATERIALIZED VIEW {name}"));
        }
        // Today's catalog cannot tell what it read when it was last refreshed.
        if !self.judging.keeps_anything_off() || self.table.candidate.columns.lifted.contains("*") {
            return Ok(());
        }
        fail(
            "it is a materialized view, which may hold anything that is kept off the replicas",
            format!(
                "exclude it, or, if replicas may show its rows, always give the decoder --lift 'exclude-columns={name}.*'"
            ),
        )
    }

    fn origin(&self) -> Check {
        if self.class.oid >= FIRST_PUBLISHABLE_OID {
            return Ok(());
        }
        fail(
            "it was made in single-user mode before the server's first start, so pgoutput sends none of its changes",
            "move its rows to a new table, or start the decoder with --read wal",
        )
    }

    fn identity(&self) -> Check {
        let Checks { table, name, .. } = self;
        if table.key.is_some() || self.class.relreplident == b'f' {
            return Ok(());
        }
        let is_identity =
            |oid| table.indexes.iter().any(|it| it.indexrelid == oid && (it.indisprimary || it.indisreplident));
        if let Some(index) = table.lapsed.iter().find(|index| is_identity(index.oid)) {
            let remedy = format!("run REINDEX INDEX {}", self.judging.name_of(index));
            return fail(
                "the index of its key has been switched off or may be broken, so rows may share a key",
                remedy,
            );
        }
        if table.indexes.iter().any(|index| index.indisprimary && table.can_identify(index, index.key_columns())) {
            return fail("it does not log its primary key", format!("run ALTER TABLE {name} REPLICA IDENTITY DEFAULT"));
        }
        let fit = table.indexes.iter().find(|index| table.can_identify(index, &index.indkey));
        let fit = fit.and_then(|index| self.judging.view.get::<PgClass>(index.indexrelid));
        let identity = fit.map_or("FULL".into(), |index| format!("USING INDEX {}", self.quote(&index.relname)));
        let is_ambiguous = |index: &PgIndex| {
            (index.indisprimary || index.indisreplident)
                && !table.all_of(index.key_columns(), |column| !column.typing.prints_ambiguously)
        };
        let reason = match table.indexes.iter().any(is_ambiguous) {
            true => {
                "its key has a type such as tsquery, or a composite that has lost a field, of which different values may have one text"
            }
            false => "it has no replica identity, and publishing it would make its updates fail",
        };
        fail(reason, format!("run ALTER TABLE {name} REPLICA IDENTITY {identity}"))
    }

    fn generated_columns(&self) -> Check {
        let Checks { table, name, .. } = self;
        let needs_all = self.class.relreplident == b'f' && self.judging.judge.facts.major_version >= 18;
        if !needs_all || table.columns.iter().all(|column| column.is_sent) {
            return Ok(());
        }
        let remedy = if table.columns.iter().any(|column| column.row.attgenerated == b'v') {
            let add_key = if table.key.is_none() { "ADD PRIMARY KEY (...), " } else { "" };
            format!(
                "run ALTER TABLE {name} {add_key}REPLICA IDENTITY DEFAULT, \
                 or, if other subscribers need its whole old rows, exclude the table"
            )
        } else {
            format!("run {} SET (publish_generated_columns = stored){OR_ANOTHER}", self.alter_publication())
        };
        let reason = "it has REPLICA IDENTITY FULL and a generated column that is not sent, \
                      so publishing it makes its updates fail";
        fail(reason, remedy)
    }

    fn rights(&self) -> Check {
        let (rights, Candidate { class, schema, .. }) = (&self.judging.rights, &*self.table.candidate);
        if !rights.may_use(schema) {
            let remedy = format!("run GRANT USAGE ON SCHEMA {} TO {}", self.quote(&schema.nspname), self.user());
            fail("the user may not use its schema", remedy)
        } else if !rights.may_read(class) {
            fail("the user may not read it", format!("run GRANT SELECT ON {} TO {}", self.name, self.user()))
        } else if rights.is_subject_to_policies(class) {
            fail("a policy hides some of its rows from the user", format!("run ALTER ROLE {} BYPASSRLS", self.user()))
        } else {
            Ok(())
        }
    }

    fn publication(&self) -> Check {
        let (rules, membership, name) = (&self.judging.judge.rules, &self.table.candidate.membership, &self.name);
        let (is_published, alter) = (!membership.ways.is_empty(), self.alter_publication());
        if !is_published && rules.owns_publication() && !self.judging.rights.has_those_of(self.class.relowner) {
            return fail("only its owner may publish it", self.remedy_for_owner());
        }
        if !is_published && rules.is_given_publication() {
            return fail("it is not in the publication", format!("run {alter} ADD TABLE {name}{OR_ANOTHER}"));
        }
        if membership.is_filtered {
            let remedy = format!("run {alter} DROP TABLE {name}; {alter} ADD TABLE {name}{OR_ANOTHER}");
            return fail("the publication filters its rows or columns", remedy);
        }
        let Some(publication) = &self.judging.publication else { return Ok(()) };
        if self.class.relispartition && publication.pubviaroot {
            let remedy = format!(
                "run {alter} SET (publish_via_partition_root = false), or, if other subscribers rely on that, \
                 give --publication another that lacks it"
            );
            return fail("the publication does not say which partition a change belongs to", remedy);
        }
        if !(publication.pubinsert && publication.pubupdate && publication.pubdelete && publication.pubtruncate) {
            let remedy = format!("run {alter} SET (publish = 'insert, update, delete, truncate'){OR_ANOTHER}");
            return fail("the publication leaves changes out", remedy);
        }
        Ok(())
    }

    fn remedy_for_owner(&self) -> String {
        let view = self.judging.view;
        let owner = self.quote(&view.get::<PgAuthid>(self.class.relowner).unwrap_or_default().rolname);
        if leads_to_superuser(view, self.class.relowner) {
            format!(
                "have {owner} make a publication, and give --publication, \
                 since any member of that role can act as a superuser"
            )
        } else {
            let user = self.user();
            format!("run GRANT {owner} TO {user}, or, to keep that role's rights from the user, give --publication")
        }
    }

    fn excluded_columns(&self) -> Check {
        let Checks { table, name, .. } = self;
        let is_named = |column: &Column| column.withheld == Some(Withheld::Named);
        let in_key = self.key_columns().filter(|column| column.is_excluded()).map(|column| &column.row.attname).min();
        if let Some(column) = in_key.filter(|_| !table.columns.iter().any(|column| column.is_private)) {
            let column = self.quote(column);
            let remedy = match self.key_columns().any(is_named) {
                true => "take that column out of --exclude-columns with --lift".into(),
                false => format!("restart the decoder with --lift exclude-columns={name}.{column}"),
            };
            return fail("--exclude-columns names a column of its key", remedy + ", or exclude the table");
        }
        // Had the column or its table been renamed, it would else reach the replicas under its new name.
        let exists = |name: &String| table.columns.iter().any(|column| column.row.attname == *name);
        if !table.candidate.columns.excluded.iter().all(exists) {
            return fail("--exclude-columns names a column that it does not have", CORRECT_COLUMNS);
        }
        if table.columns.iter().any(|it| !is_named(it) && self.judging.unplaced_names.contains(&*it.row.attname)) {
            let reason = "--exclude-columns names a table that does not exist, and this one has such a column";
            return fail(reason, CORRECT_COLUMNS);
        }
        // An entry is folded to lower case, and a shell takes off the quotes that would have kept it from that.
        let bare_entries = self.judging.judge.rules.excluded_columns.iter().filter(|entry| entry.table.is_empty());
        let is_miscased = |it: &Column| {
            let is_decided = it.is_excluded() || table.candidate.columns.lifted.contains(&it.row.attname);
            !is_decided && bare_entries.clone().any(|entry| entry.column.eq_ignore_ascii_case(&it.row.attname))
        };
        if let Some((column, _)) = self.first_column(is_miscased) {
            let remedy = format!(
                "add '{column}' to --exclude-columns, with its quotes, or, if replicas may show it, \
                 always give the decoder --lift 'exclude-columns={name}.{column}'"
            );
            return fail(format!("--exclude-columns has the name of its column {column} in another case"), remedy);
        }
        Ok(())
    }

    fn key_types(&self) -> Check {
        let names_objects = |column: &Column| column.is_sent && !column.is_excluded() && column.typing.names_objects;
        let is_keyed_by_all = self.table.key.is_none() && self.class.relreplident == b'f';
        if self.key_columns().any(names_objects) || is_keyed_by_all && self.table.columns.iter().any(names_objects) {
            return fail(
                "its rows are known by a column such as a regclass, whose text changes when another object is renamed",
                "give it a primary key without that column, or exclude the table",
            );
        }
        Ok(())
    }

    fn renamed_columns(&self) -> Check {
        let is_renamed = |it: &Column| matches!(it.withheld, Some(Withheld::Formerly(name)) if name != it.row.attname);
        let Some((column, _)) = self.first_column(is_renamed) else { return Ok(()) };
        fail(
            format!("its column {column} was excluded under another name"),
            format!("add {}.{column} to --exclude-columns, and restart the decoder", self.name),
        )
    }

    fn column_types(&self) -> Check {
        let name = &self.name;
        if let Some((column, private)) = self.first_column(|column| column.is_private) {
            let rows = private.typing.private_rows.as_deref().unwrap_or_default();
            let remedy = format!(
                "restart the decoder with {name}.{column} in --exclude-columns, or, if replicas may show those rows, \
                 always give it --lift exclude-columns={name}.{column}"
            );
            return fail(format!("its column {column} can hold rows of {rows}"), remedy);
        }
        let Some((column, _)) = self.first_column(|column| column.typing.is_temporary) else { return Ok(()) };
        fail(format!("its column {column} has a temporary type"), "drop that column, or give it a permanent type")
    }
}
