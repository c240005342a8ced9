//! Which column each value of a row in the stream belongs to.
//!
//! The sender describes a table by its columns' names and types, as they were when the row was written. Replicas
//! know columns by number, and only the catalog has those. But the catalog does not show what an open transaction
//! has done, and a job that adds a column and fills it must stream like any other. So the numbers are a
//! [guess](Layout::guess), which is [proved](Layout::is_proved) when the transaction commits.

use super::types::{column_type, with_labels_of};
use freshet_types::Type;

use super::choices::Choices;
use super::pgoutput::{DescribedColumn, Description};
use super::polling::proof::{is_stored_alike, prints_alike};
use super::schema::{Attribute, ColumnNumber, TableSchema};
use super::system_catalog::rows::FIRST_UNPINNED_OID;

#[derive(Clone, Debug)]
pub struct Layout {
    /// One for each value that is sent. Their numbers rise.
    pub columns: Vec<SentColumn>,
    /// Indexes into `columns`. Empty if the table has no key.
    pub key: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct SentColumn {
    pub name: String,
    /// Its value's place in a stored row, counted from 1.
    pub number: ColumnNumber,
    pub ty: Type,
    /// Its values are dropped here.
    pub is_excluded: bool,
    /// The database has made its type, and may alter it.
    pub has_own_type: bool,
}

/// What decides whether a column is excluded while only an open transaction knows of it.
#[derive(Clone, Copy)]
pub struct Caution<'a> {
    pub choices: &'a Choices,
    /// Whether any of the source's row types may hold what is kept off the replicas.
    pub may_have_private_rows: bool,
}

impl Layout {
    /// For rows that are read from the table itself.
    pub fn of(schema: &TableSchema) -> Layout {
        let sent = |it: &Attribute| SentColumn {
            name: it.name.clone(),
            number: it.number,
            ty: it.ty(),
            is_excluded: it.is_left_out(),
            has_own_type: it.type_oid >= FIRST_UNPINNED_OID,
        };
        Layout::keyed(schema, schema.columns.iter().map(sent).collect()).expect("a table's key is among its columns")
    }

    /// `schemas` are those of the table that are known, the likeliest first. `None` if the key is not sent.
    ///
    /// A column that none of them has is excluded if its name is, in any table: this one may have been renamed too.
    /// So is one whose type they do not vouch for, since that may be a row type. A wrong guess costs a copy.
    pub fn new(
        description: &Description,
        numbers: &[ColumnNumber],
        schemas: &[&TableSchema],
        Caution { choices, may_have_private_rows }: Caution<'_>,
    ) -> Option<Layout> {
        let sent = |(described, &number): (&DescribedColumn, _)| {
            let DescribedColumn { name, type_oid, type_modifier } = described.clone();
            let known =
                schemas.iter().flat_map(|schema| schema.columns.iter()).filter(|column| column.type_oid == type_oid);
            let mut types = known.map(|column| column_type(type_oid, type_modifier, &column.types));
            let ty = with_labels_of(types.next().unwrap_or_else(|| column_type(type_oid, type_modifier, &[])), types);
            let mut excluded =
                schemas.iter().flat_map(|schema| schema.columns.iter()).filter(|column| column.is_excluded);
            let is_known = schemas.iter().any(|schema| schema.column(number).is_some_and(|it| it.name == name));
            let mut shown = schemas.iter().flat_map(|schema| schema.columns.iter()).filter(|it| !it.is_excluded);
            let may_hold_private_rows = may_have_private_rows
                && type_oid >= FIRST_UNPINNED_OID
                && !shown.any(|column| column.type_oid == type_oid);
            let is_excluded = may_hold_private_rows
                || excluded.any(|column| column.number == number || column.name == name)
                || !is_known && choices.excluded_columns.iter().any(|excluded| excluded.column == name);
            SentColumn { name, number, ty, is_excluded, has_own_type: type_oid >= FIRST_UNPINNED_OID }
        };
        let layout = Layout::keyed(schemas[0], description.columns.iter().zip(numbers).map(sent).collect())?;
        let is_identified = match layout.key[..] {
            [] => description.identity.len() == layout.columns.len(),
            _ => layout.key.iter().all(|index| description.identity.contains(index)),
        };
        is_identified.then_some(layout)
    }

    fn keyed(schema: &TableSchema, columns: Vec<SentColumn>) -> Option<Layout> {
        let key = schema.key.iter().map(|&number| columns.iter().position(|column| column.number == number));
        Some(Layout { key: key.collect::<Option<_>>()?, columns })
    }

    pub fn numbers(&self) -> Vec<ColumnNumber> {
        self.columns.iter().map(|column| column.number).collect()
    }

    /// The likeliest numbers for the columns. `earlier` is how the same transaction last saw the table.
    pub fn guess(description: &Description, schemas: &[&TableSchema], earlier: Option<&Layout>) -> Vec<ColumnNumber> {
        let described = || description.columns.iter().map(|it| (&it.name, it.type_oid));
        let fitting = schemas.iter().find(|it| it.columns.iter().map(|it| (&it.name, it.type_oid)).eq(described()));
        if let Some(schema) = fitting {
            return Layout::of(schema).numbers();
        }
        let base = earlier.cloned().unwrap_or_else(|| Layout::of(schemas[0])).columns;
        let mut highest = base.last().map_or(0, |last| last.number).max(schemas[0].columns_numbered);
        let (mut unmatched, mut numbers) = (&base[..], Vec::new());
        for (index, column) in description.columns.iter().enumerate() {
            let is_renamed = |old: &SentColumn| {
                description.columns.len() - index >= unmatched.len() && described().all(|(name, _)| *name != old.name)
            };
            let same_name = unmatched.iter().position(|old| old.name == column.name);
            match same_name.or_else(|| unmatched.first().is_some_and(is_renamed).then_some(0)) {
                Some(place) => {
                    numbers.push(unmatched[place].number);
                    unmatched = &unmatched[place + 1..];
                }
                None => {
                    highest = highest.saturating_add(1);
                    numbers.push(highest);
                    unmatched = &[];
                }
            }
        }
        numbers
    }

    /// Whether this is the right layout for the description, given that the table had it at some time between
    /// these two schemas.
    pub fn is_proved(&self, description: &Description, before: &TableSchema, after: &TableSchema) -> bool {
        let has_kept_type = |(sent, described): (&SentColumn, &DescribedColumn)| {
            after.column(sent.number).is_none_or(|now| {
                sent.is_excluded == now.is_excluded
                    && prints_alike(described.type_oid, now.type_oid)
                    && is_stored_alike(sent.ty, now.ty())
            })
        };
        // Between one key and the next, whole rows may have been logged for a key that was not unique.
        let has_kept_key = before.key_oid == after.key_oid
            || !description.logs_whole_rows && description.identity.len() == self.key.len();
        has_kept_key
            && self.columns.iter().zip(&description.columns).all(has_kept_type)
            && self.has_only_possible_numbers(before, after)
    }

    /// Goes through every list of columns that the table may have had between the two schemas. It had all those
    /// that are in both, any of those that are gone, and the new ones up to some point. Names count only for
    /// columns that nobody has touched, since any other may have had any name.
    fn has_only_possible_numbers(&self, before: &TableSchema, after: &TableSchema) -> bool {
        let count = self.columns.len();
        let is_old_and_gone = |number| number <= before.columns_numbered && after.column(number).is_none();
        // For each count of values, whether they can be numbered so far as guessed, and whether otherwise.
        let mut ways = vec![(false, false); count + 1];
        ways[0].0 = true;
        let added = before.columns_numbered + 1..=after.columns_numbered;
        for number in before.columns.iter().map(|column| column.number).chain(added) {
            let (old, new) = (before.column(number), after.column(number));
            let untouched = old.filter(|old| new.is_some_and(|new| new.altered_by == old.altered_by));
            for taken in (0..=count).rev() {
                let may_be_absent = new.is_none() || old.is_none() && taken == count;
                let (mut as_guessed, mut otherwise) = if may_be_absent { ways[taken] } else { (false, false) };
                let sent = taken.checked_sub(1).map(|index| &self.columns[index]);
                if let Some(sent) = sent.filter(|sent| untouched.is_none_or(|column| column.name == sent.name)) {
                    let is_guess = sent.number == number || is_old_and_gone(sent.number) && is_old_and_gone(number);
                    as_guessed |= ways[taken - 1].0 && is_guess;
                    otherwise |= ways[taken - 1].1 || ways[taken - 1].0 && !is_guess;
                }
                ways[taken] = (as_guessed, otherwise);
            }
        }
        ways[count] == (true, false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: [&str; 3] = ["a", "b", "c"];

    /// Every schema that one statement can make of this one. The first column is the key, and is left alone.
    fn successors(schema: &TableSchema, altered_by: u32) -> Vec<TableSchema> {
        let mut all = Vec::new();
        let mut alter = |change: &dyn Fn(&mut TableSchema)| {
            all.push(schema.clone());
            change(all.last_mut().unwrap());
        };
        for name in NAMES.into_iter().filter(|name| schema.columns.iter().all(|column| column.name != *name)) {
            let column = |number| Attribute { number, name: name.into(), altered_by, ..Default::default() };
            alter(&|schema| {
                schema.columns_numbered += 1;
                schema.columns.edit(|all| all.push(column(schema.columns_numbered)));
            });
            for index in 1..schema.columns.len() {
                alter(&|schema| schema.columns.edit(|all| all[index] = column(all[index].number)));
            }
        }
        (1..schema.columns.len()).for_each(|index| alter(&|schema| schema.columns.edit(|all| drop(all.remove(index)))));
        all
    }

    #[test]
    fn whatever_was_done_between_two_schemas_a_proved_guess_is_right() {
        let column = |number, name: &str| Attribute { number, name: name.into(), ..Default::default() };
        let columns = vec![column(1, "id"), column(2, "a"), column(3, "b")];
        let mut histories = vec![vec![TableSchema {
            columns: columns.into(),
            columns_numbered: 3,
            key: vec![1],
            ..Default::default()
        }]];
        let (mut proved, mut wrong) = (0, 0);
        for statement in 1..=5 {
            let longer = |history: &Vec<_>| {
                let next = successors(history.last().unwrap(), statement);
                next.into_iter().map(|next| [history.clone(), vec![next]].concat()).collect::<Vec<_>>()
            };
            histories = histories.iter().flat_map(longer).collect();
            for (history, written) in histories.iter().flat_map(|it| it.iter().map(move |written| (it, written))) {
                let (before, after) = (&history[0], history.last().unwrap());
                let described =
                    |it: &Attribute| DescribedColumn { name: it.name.clone(), type_oid: 0, type_modifier: 0 };
                let columns = written.columns.iter().map(described).collect();
                let description = Description { oid: 0, columns, identity: vec![0], logs_whole_rows: false };
                for known in [&[before][..], &[after, before]] {
                    let numbers = Layout::guess(&description, known, None);
                    let caution = Caution { choices: &Choices::default(), may_have_private_rows: false };
                    let layout = Layout::new(&description, &numbers, known, caution).unwrap();
                    let places = |numbers: Vec<ColumnNumber>| {
                        let place = |it: &Attribute| numbers.iter().position(|&number| number == it.number);
                        after.columns.iter().map(place).collect::<Vec<_>>()
                    };
                    let is_right = places(layout.numbers()) == places(Layout::of(written).numbers());
                    let is_proved = layout.is_proved(&description, before, after);
                    assert!(is_right || !is_proved, "{layout:?} for {written:?} in {history:?}");
                    assert!(is_proved || statement > 1, "one statement is always proved: {history:?}");
                    (proved, wrong) = (proved + u32::from(is_proved), wrong + u32::from(!is_right));
                }
            }
        }
        assert!(proved > 1000 && wrong > 1000, "{proved} proved and {wrong} wrong");
    }
}
