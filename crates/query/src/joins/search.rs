//! Finds the cheapest shape for a graph of joins. A few inputs are searched exhaustively, by dynamic programming over their
//! subsets. More are first reduced to a few, by joining the cheapest pair again and again.

use std::sync::Arc;

use datafusion::common::JoinType;

use super::estimate::{Domain, Estimate, ROWS_MAX, guess_selectivity};
use super::graph::{Attachment, Graph, Inputs, Part, Shape};

/// The search takes three times as long for each one more.
const SEARCHED_MAX: usize = 8;

// What a row costs, where one that streams past a hash table costs 1.
const HELD_ROW_COST: f64 = 5.0;
const RESULT_ROW_COST: f64 = 2.0;
/// A join with no keys tries every pair. An estimate of very few rows is the likeliest to be wrong, and is not relied on.
const UNKEYED_ROWS_MIN: f64 = 10.0;
/// Even if all its keys seem to have a match.
const UNMATCHED_MIN: f64 = 0.2;

#[derive(Clone)]
pub struct Tree {
    pub shape: Arc<Shape>,
    pub rows: f64,
    inputs: Inputs,
    cost: f64,
}

struct Search<'a> {
    graph: &'a Graph,
    estimates: &'a [Estimate],
    /// For each member of each of the graph's classes.
    domains: Vec<Vec<Domain>>,
    /// For each attached input, how many of its rows match one of the others', and how many of those have a match.
    matches: Vec<(f64, f64)>,
}

/// There is an estimate for each of the graph's inputs.
pub fn cheapest(graph: &Graph, estimates: &[Estimate]) -> Tree {
    let mut search = Search { graph, estimates, domains: Vec::new(), matches: Vec::new() };
    search.domains = graph.classes.iter().map(|class| class.iter().map(|it| search.domain(it)).collect()).collect();
    let inputs = graph.inputs.iter().zip(estimates);
    let matches = inputs.map(|(input, own)| input.attachment.as_ref().map_or((1.0, 1.0), |it| search.matches(it, own)));
    search.matches = matches.collect();

    let leaf = |(index, it): (usize, &Estimate)| Tree {
        shape: Shape::Input(index).into(),
        rows: it.rows,
        inputs: 1 << index,
        cost: 0.0,
    };
    let mut trees: Vec<_> = estimates.iter().enumerate().map(leaf).collect();
    loop {
        if let Some(tree) = (trees.len() <= SEARCHED_MAX).then(|| search.exhaustively(&trees)).flatten() {
            return tree;
        }
        let joined = search.cheapest_pair(&trees);
        trees.retain(|tree| tree.inputs & joined.inputs == 0);
        trees.push(joined);
    }
}

impl Search<'_> {
    /// `None` if some of the trees have no condition that relates them to the rest.
    fn exhaustively(&self, trees: &[Tree]) -> Option<Tree> {
        let mut best: Vec<Option<Tree>> = vec![None; 1 << trees.len()];
        for set in 1..best.len() {
            let subsets = std::iter::successors(Some(set), |&subset| subset.checked_sub(1).map(|below| below & set));
            let joins = subsets
                .filter(|&subset| subset < set ^ subset)
                .filter_map(|subset| self.join(best[subset].as_ref()?, best[set ^ subset].as_ref()?, false));
            best[set] = match set.is_power_of_two() {
                true => Some(trees[set.trailing_zeros() as usize].clone()),
                false => joins.min_by(|a, b| a.cost.total_cmp(&b.cost)),
            };
        }
        best.pop().flatten()
    }

    fn cheapest_pair(&self, trees: &[Tree]) -> Tree {
        let cheapest = |may_be_unrelated| {
            let pairs = trees.iter().enumerate().flat_map(|(index, a)| trees[..index].iter().map(move |b| (a, b)));
            let joins =
                pairs.filter_map(|(a, b)| self.join(a, b, may_be_unrelated).map(|it| (it.cost - a.cost - b.cost, it)));
            joins.min_by(|a, b| a.0.total_cmp(&b.0))
        };
        cheapest(false).or_else(|| cheapest(true)).expect("the first attached input needs only inputs before it").1
    }

    fn join(&self, a: &Tree, b: &Tree, may_be_unrelated: bool) -> Option<Tree> {
        let inputs = a.inputs | b.inputs;
        let is_new = |part: &&Part| part.is_within(inputs) && !part.is_within(a.inputs) && !part.is_within(b.inputs);
        let passing: f64 = self.graph.conditions.iter().filter(is_new).map(|it| guess_selectivity(&it.expr)).product();
        let (rows, has_keys) = match (self.graph.attachment(a.inputs), self.graph.attachment(b.inputs)) {
            (Some(_), Some(_)) => return None,
            (Some(attachment), None) => self.attach(b, a, attachment)?,
            (None, Some(attachment)) => self.attach(a, b, attachment)?,
            (None, None) => match self.distinct_keys(a.inputs, b.inputs) {
                Some(distinct) => (a.rows * b.rows / distinct, true),
                None if may_be_unrelated || passing < 1.0 => (a.rows * b.rows, false),
                None => return None,
            },
        };
        let rows = (rows * passing).clamp(1.0, ROWS_MAX);
        let (held, streamed) = if a.rows <= b.rows { (a, b) } else { (b, a) };
        let tries = if has_keys { streamed.rows } else { streamed.rows * held.rows.max(UNKEYED_ROWS_MIN) };
        let cost = a.cost + b.cost + held.rows * HELD_ROW_COST + tries + rows * RESULT_ROW_COST;
        Some(Tree { shape: Shape::Join(held.shape.clone(), streamed.shape.clone()).into(), rows, inputs, cost })
    }

    /// The rows, and whether the join has keys.
    fn attach(&self, to: &Tree, attached: &Tree, attachment: &Attachment) -> Option<(f64, bool)> {
        let (pairs, matched) = self.matches[attached.inputs.trailing_zeros() as usize];
        let factor = match attachment.kind {
            JoinType::LeftSemi => matched,
            JoinType::LeftAnti => (1.0 - matched).max(UNMATCHED_MIN),
            _ => pairs.max(1.0),
        };
        (attachment.needs & !to.inputs == 0).then_some((to.rows * factor, !attachment.keys.is_empty()))
    }

    fn matches(&self, attachment: &Attachment, own: &Estimate) -> (f64, f64) {
        let keys = attachment.keys.iter();
        let theirs = keys.clone().map(|(other, _)| self.domain(other)).fold(Domain::CONSTANT, Domain::with);
        let ours = keys.map(|(_, key)| own.domain(key)).fold(Domain::CONSTANT, Domain::with);
        let passing = attachment.filter.as_ref().map_or(1.0, guess_selectivity);
        let (rows, distinct) = (own.rows * passing, ours.distinct.max(theirs.distinct));
        (rows / distinct, (rows.min(ours.distinct) / distinct).min(1.0))
    }

    /// How many values the keys between two sets of inputs have, or `None` if there are no keys.
    fn distinct_keys(&self, a: Inputs, b: Inputs) -> Option<f64> {
        // Keys between the same two tables are most likely one key of several columns, which the smaller table has whole.
        let mut edges: Vec<(Inputs, Domain)> = Vec::new();
        for (class, domains) in self.graph.classes.iter().zip(&self.domains) {
            let least = |side| {
                let members = class.iter().zip(domains).filter(|(member, _)| member.is_within(side));
                members.min_by(|x, y| x.1.distinct.total_cmp(&y.1.distinct))
            };
            let Some(((x, of_x), (y, of_y))) = least(a).zip(least(b)) else { continue };
            let (distinct, table_rows) = (of_x.distinct.max(of_y.distinct), of_x.table_rows.min(of_y.table_rows));
            match edges.iter_mut().find(|(ends, _)| *ends == x.reads | y.reads) {
                Some((_, known)) => {
                    known.distinct = (known.distinct * distinct).min(table_rows).max(known.distinct).max(distinct)
                }
                None => edges.push((x.reads | y.reads, Domain { distinct, table_rows })),
            }
        }
        (!edges.is_empty()).then(|| edges.iter().map(|(_, domain)| domain.distinct).product())
    }

    /// Of an expression that reads several inputs, as if it read only the one that gives it most values.
    fn domain(&self, part: &Part) -> Domain {
        let read = self.estimates.iter().enumerate().filter(|(index, _)| part.reads >> index & 1 == 1);
        let domains = read.map(|(_, estimate)| estimate.domain(&part.expr));
        domains.max_by(|a, b| a.distinct.total_cmp(&b.distinct)).unwrap_or(Domain::CONSTANT)
    }
}
