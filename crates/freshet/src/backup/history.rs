//! Orders a backup's definitions so that each view is made while its relations are as wide as they were then.
//!
//! Relations only gain columns, so the order in which the views were really made is such an order. That one is not
//! stored, but the oldest view that is left always needs the narrowest form of all that it reads. So taking any
//! view for which that holds never leads to a dead end.
//!
//! ```text
//! t (a, b), and v, which read t (a):      CREATE TABLE t (a);  CREATE VIEW v;  ALTER TABLE t ADD COLUMN b
//! ```
//!
//! `CREATE OR REPLACE VIEW` can put a view after one that reads it. A stub with its columns then stands in for
//! it, as in `pg_dump`.

use std::collections::{BTreeMap, BTreeSet};

use super::catalog::Relation;
use super::views::Reading;

/// Relations are named by their index in the catalog.
pub enum Step {
    /// Gives a table, or a view's stub, this many columns.
    Widen {
        relation: usize,
        width: usize,
    },
    View(usize),
}

pub struct History {
    /// The width with which each table is made, before the first step.
    pub first_widths: Vec<usize>,
    pub steps: Vec<Step>,
}

/// Has a step for every view of `readings` but those that read a view which is not among them.
pub fn replay(relations: &[Relation], readings: &BTreeMap<usize, Reading>) -> History {
    let is_view = |relation: usize| relations[relation].query.is_some();
    let mut waiting = BTreeSet::from_iter(readings.keys().copied());
    let lacks = |waiting: &BTreeSet<usize>, it: usize| is_view(it) && !waiting.contains(&it);
    while let Some(&view) = waiting.iter().find(|view| readings[view].reads.keys().any(|&it| lacks(&waiting, it))) {
        waiting.remove(&view);
    }

    // For each relation, the waiting views that read it, each behind the width that it needs.
    let mut readers = vec![BTreeSet::new(); relations.len()];
    for &view in &waiting {
        readings[&view].reads.iter().for_each(|(&read, &width)| _ = readers[read].insert((width, view)));
    }
    let least_width = |readers: &[BTreeSet<(usize, usize)>], relation: usize| {
        readers[relation].first().map_or(relations[relation].columns.len(), |&(width, _)| width)
    };
    let first_widths = Vec::from_iter((0..relations.len()).map(|it| least_width(&readers, it)));
    let mut widths =
        Vec::from_iter(first_widths.iter().enumerate().map(|(it, &width)| (!is_view(it)).then_some(width)));

    let mut steps = Vec::new();
    loop {
        let is_timely = |&&view: &&usize| {
            readings[&view].reads.iter().all(|(&read, &width)| width == least_width(&readers, read))
                && least_width(&readers, view) == relations[view].columns.len()
        };
        let needed = |view: usize| readings[&view].reads.keys().chain(&readings[&view].mentions).copied();
        let needs_no_stub = |&&view: &&usize| needed(view).all(|it| !waiting.contains(&it));
        // A guess may be wrong in reading a view that reads it, so it gets no stub.
        let may_have_stubs = |&&view: &&usize| relations[view].exact_query.is_some();
        let timely = || waiting.iter().filter(is_timely);
        let Some(&view) = timely().find(needs_no_stub).or_else(|| timely().find(may_have_stubs)) else { break };

        for relation in needed(view).filter(|it| !is_view(*it) || waiting.contains(it)) {
            let width = least_width(&readers, relation);
            if widths[relation].replace(width) != Some(width) {
                steps.push(Step::Widen { relation, width });
            }
        }
        steps.push(Step::View(view));
        waiting.remove(&view);
        readings[&view].reads.iter().for_each(|(&read, &width)| _ = readers[read].remove(&(width, view)));
    }
    for (relation, table) in relations.iter().enumerate().filter(|&(it, _)| !is_view(it)) {
        if widths[relation] != Some(table.columns.len()) {
            steps.push(Step::Widen { relation, width: table.columns.len() });
        }
    }
    History { first_widths, steps }
}
