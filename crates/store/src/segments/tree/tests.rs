//! The tree answers as a plain list does, after any edits, and so do its earlier versions.

use std::cell::Cell;

use freshet_env::Env;
use freshet_segments::{Cache, Segment, Summary};
use freshet_types::TableId;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::segments::Run;

#[derive(Clone, Debug)]
enum Edit {
    Insert {
        first: u32,
        width: u32,
        position: u64,
        staged_by: Option<u64>,
    },
    Remove(Index),
    /// Moves a piece's start to one of its later keys, as a fold does.
    Cut(Index, Index),
}

/// Keys are few, so that pieces often begin or end alike.
const KEYS: u32 = 200;

fn key(number: u32) -> Vec<u8> {
    number.to_be_bytes().to_vec()
}

fn piece(number: u64, first: u32, width: u32, position: u64, staged_by: Option<u64>) -> Arc<Piece> {
    thread_local!(static ENV: Env = Env::system());
    let summary = Summary {
        versions: 1 + number % 7,
        file_bytes: 100 + number,
        row_tree: None,
        row_bytes: 1000 + number,
        keys: (0..=4).map(|step| key(first + width * step / 4)).collect(),
        staged_by: staged_by.map(|xid| Xid(Lsn(xid))),
        committed_by: Lsn::ZERO,
        positions: Lsn(position)..=Lsn(position + number % 3),
        is_plain: true,
    };
    let segment = Arc::new(ENV.with(|env| Segment::new(env, "never opened".into(), summary, &Cache::new(0))));
    Arc::new(Piece::whole(number, TableId(1), Run(number), segment))
}

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    let insert = (0..KEYS, prop_oneof![4 => 0..4u32, 1 => 0..KEYS], 0..4u64, option::weighted(0.8, 1..3u64))
        .prop_map(|(first, width, position, staged_by)| Edit::Insert { first, width, position, staged_by });
    let cut = any::<(Index, Index)>().prop_map(|(piece, key)| Edit::Cut(piece, key));
    vec(prop_oneof![4 => insert, 2 => any::<Index>().prop_map(Edit::Remove), 1 => cut], 0..200)
}

fn shows(piece: &Piece) -> bool {
    piece.summary().staged_by != Some(Xid(Lsn(1)))
}

fn numbers(pieces: impl IntoIterator<Item = Arc<Piece>>) -> Vec<u64> {
    pieces.into_iter().map(|piece| piece.number).collect()
}

fn check_balance(tree: &PieceTree) {
    let Some(node) = &tree.0 else { return };
    let (left, right) = (node.left.weight(), node.right.weight());
    assert!(left.max(right) <= WEIGHT_RATIO_MAX * left.min(right));
    check_balance(&node.left);
    check_balance(&node.right);
}

fn check(tree: &PieceTree, mut list: Vec<Arc<Piece>>, range: &KeyRange) {
    check_balance(tree);
    list.sort_by(|a, b| order(a, b));
    let those = |passes: &dyn Fn(&Piece) -> bool| numbers(list.iter().filter(|piece| passes(piece)).cloned());
    assert_eq!(numbers(tree.iter()), those(&|_| true));
    assert_eq!(tree.totals(), list.iter().map(|piece| Totals::of(piece)).fold(Totals::default(), Totals::plus));
    assert_eq!(numbers(tree.overlapping(range)), those(&|piece| piece.overlaps(range)));
    assert_eq!(numbers(tree.forward(range, shows)), those(&|piece| piece.overlaps(range) && shows(piece)));
    let overlapping = list.iter().filter(|piece| piece.overlaps(range));
    assert_eq!(tree.bytes_in(range), overlapping.map(|piece| piece.bytes_in(range)).sum::<u64>());

    let holding = those(&|piece| piece.from <= range.start && piece.last_key() >= &range.start[..]);
    assert_eq!(tree.covers(&range.start), !holding.is_empty());
    assert_eq!(numbers(tree.unlisted_around(&range.start).into_iter().cloned()), holding);

    let mut backward = Vec::from_iter(tree.backward(range.end.as_deref(), shows));
    assert!(backward.is_sorted_by(|a, b| a.last_rank() >= b.last_rank()));
    backward.sort_by(|a, b| order(a, b));
    let until_end = KeyRange { start: Vec::new(), end: range.end.clone() };
    assert_eq!(numbers(backward), those(&|piece| piece.overlaps(&until_end) && shows(piece)));
}

proptest! {
    #[test]
    fn every_version_of_a_tree_answers_as_a_list_does(
        edits in edits(),
        ranges in vec((option::weighted(0.9, 0..2 * KEYS), option::weighted(0.9, 0..2 * KEYS)), 3),
    ) {
        let (mut tree, mut list, mut versions) = (PieceTree::default(), Vec::<Arc<Piece>>::new(), Vec::new());
        for (number, edit) in (0..).zip(edits) {
            match edit {
                Edit::Insert { first, width, position, staged_by } => {
                    list.push(piece(number, first, width, position, staged_by));
                    tree.insert(list[list.len() - 1].clone());
                }
                _ if list.is_empty() => {}
                Edit::Remove(index) => tree.remove(&list.swap_remove(index.index(list.len()))),
                Edit::Cut(index, key) => {
                    let piece = index.get_mut(&mut list);
                    tree.remove(piece);
                    let from = key.get(&piece.summary().keys).max(&piece.from).clone();
                    *piece = Arc::new(Piece { from, ..Piece::clone(piece) });
                    tree.insert(piece.clone());
                }
            }
            versions.push((tree.clone(), list.clone()));
        }
        versions.push((list.iter().cloned().collect(), list));
        for ((tree, list), (start, end)) in versions.into_iter().zip(ranges.into_iter().cycle()) {
            check(&tree, list, &KeyRange { start: start.map(key).unwrap_or_default(), end: end.map(key) });
        }
    }
}

#[test]
fn a_search_looks_at_few_of_many_pieces_even_beneath_a_wide_one_or_among_an_open_jobs() {
    let mut tree = PieceTree::from_iter([piece(0, 0, 1 << 20, 0, None)]);
    (1..20_000).for_each(|number| tree.insert(piece(number.into(), 10 * number, 9, 0, Some(1))));
    check_balance(&tree);
    let looks = Cell::new(0);
    let counted = |answer: bool| {
        looks.set(looks.get() + 1);
        answer
    };
    let sought = key(123_456);
    assert_eq!(numbers(tree.reaching(&sought, |last_key| counted(last_key >= &sought[..]))), [0, 12_345]);
    assert_eq!(numbers(tree.forward(&KeyRange::default(), |piece| counted(shows(piece)))), [0]);
    assert_eq!(numbers(tree.backward(None, |piece| counted(shows(piece)))), [0]);
    assert!(looks.get() < 200, "{} looks", looks.get());
}
