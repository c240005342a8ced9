//! Writes the statements that make a backup's tables and views, in the order of their [history](super::history).

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use anyhow::Result;
use freshet_sql::syntax::lexemes;

use super::Summary;
use super::catalog::{Column, Relation, quoted};
use super::history::{self, Step};
use super::views::Reading;

/// psql then puts a savepoint before each statement.
const BEFORE_VIEWS: &str = "\n\\set ON_ERROR_STOP off\n\\set ON_ERROR_ROLLBACK on";
const AFTER_VIEWS: &str = "\n\\set ON_ERROR_STOP on\n\\set ON_ERROR_ROLLBACK off";

/// Leaves psql stopping at any error.
pub fn save(
    relations: &[Relation],
    readings: &BTreeMap<usize, Reading>,
    summary: &mut Summary,
    out: &mut impl Write,
) -> Result<()> {
    let history::History { first_widths: mut widths, steps } = history::replay(relations, readings);
    let definition = |column: &Column| without_variables(&column.definition());
    let key_if_whole = |table: &Relation, width| table.primary_key.clone().filter(|_| width == table.columns.len());
    for (table, &width) in relations.iter().zip(&widths).filter(|(it, _)| it.query.is_none()) {
        let parts = Vec::from_iter(table.columns[..width].iter().map(definition).chain(key_if_whole(table, width)));
        writeln!(out, "\nCREATE TABLE {table} (\n    {}\n);", parts.join(",\n    "))?;
    }

    let (mut stubs, mut saved) = (BTreeSet::new(), BTreeSet::new());
    let is_of_table =
        |step: &Step| matches!(step, Step::Widen { relation, .. } if relations[*relation].query.is_none());
    for run in steps.chunk_by(|a, b| is_of_table(a) == is_of_table(b)) {
        let are_views = !is_of_table(&run[0]);
        are_views.then(|| writeln!(out, "{BEFORE_VIEWS}")).transpose()?;
        for step in run {
            match *step {
                Step::Widen { relation, width } if are_views => {
                    let view = &relations[relation];
                    let null = |it: &Column| format!("NULL::{} AS {}", it.type_name, quoted(&it.name));
                    let nulls = Vec::from_iter(view.columns[..width].iter().map(null));
                    writeln!(out, "\nCREATE OR REPLACE VIEW {view} AS SELECT {};", nulls.join(", "))?;
                    stubs.insert(relation);
                }
                Step::Widen { relation, width } => {
                    let table = &relations[relation];
                    let columns = table.columns[widths[relation]..width].iter();
                    let parts =
                        columns.map(|it| format!("COLUMN {}", definition(it))).chain(key_if_whole(table, width));
                    writeln!(out, "\nALTER TABLE {table} ADD {};", Vec::from_iter(parts).join(",\n    ADD "))?;
                    widths[relation] = width;
                }
                Step::View(index) => {
                    save_view(&relations[index], &readings[&index], stubs.remove(&index), out)?;
                    saved.insert(index);
                }
            }
        }
        are_views.then(|| writeln!(out, "{AFTER_VIEWS}")).transpose()?;
    }
    anyhow::ensure!(stubs.is_empty(), "the views' widths fit no history of this database");

    for (index, view) in relations.iter().enumerate() {
        let Some(query) = &view.query else { continue };
        if saved.contains(&index) {
            summary.views += 1;
            summary.guessed_views.extend(view.exact_query.is_none().then(|| view.to_string()));
        } else {
            writeln!(out, "\n-- {}", format!("CREATE VIEW {view} AS {query}").replace(['\n', '\r'], "\n-- "))?;
            summary.unsaved_views.push(view.to_string());
        }
    }
    Ok(())
}

fn save_view(view: &Relation, reading: &Reading, has_stub: bool, out: &mut impl Write) -> Result<()> {
    if let Some(path) = &reading.search_path {
        write!(out, "\nSET LOCAL search_path = {path};")?;
    }
    let (create, query) = (if has_stub { "CREATE OR REPLACE" } else { "CREATE" }, without_variables(&reading.query));
    writeln!(out, "\n{create} VIEW {view} ({}) AS {query};", view.column_list())?;
    if has_stub {
        // If the view is refused, its stub must not answer for it.
        writeln!(out, "\\if :ERROR\nDROP VIEW {view} CASCADE;\n\\endif")?;
    }
    Ok(())
}

/// Puts a space after each lone colon, as in a slice. psql would take `a[1:"PORT"]` to name its variable.
fn without_variables(sql: &str) -> String {
    let (mut spaced, mut colons) = (String::new(), 0);
    for lexeme in lexemes(sql) {
        if colons % 2 == 1 && !matches!(lexeme, ":" | "=" | " ") {
            spaced.push(' ');
        }
        colons = if lexeme == ":" { colons + 1 } else { 0 };
        spaced += lexeme;
    }
    spaced
}
