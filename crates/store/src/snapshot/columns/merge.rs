//! Picks a stretch's rows by merging the keys of its segments and of the delta: of each row's versions that show, the
//! one with the highest position.

use std::cmp::Ordering;
use std::ops::Range;

use freshet_segments::Pick;
use freshet_types::{Fault, Lsn, Op};

use super::batch::Batch;
use super::delta::Delta;
use super::source::Source;

/// Once this many rows in a row have come from one source, more are likely to.
const STREAK_BEFORE_LEAP: usize = 8;

pub struct KeyMerge {
    /// The next version of each input that has one, as a binary heap with the lowest key first.
    heap: Vec<Next>,
    /// The key of the row in hand, if its [`KeyStart`] does not say it all.
    long_key: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Next {
    key: KeyStart,
    /// The index of a source, or one beyond them for the delta.
    input: u32,
    number: u32,
    end: u32,
    position: Lsn,
    op: Op,
}

/// A key's first bytes, and then its length up to one more than that. These sort as the keys do, where they differ.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct KeyStart([u64; 3]);

impl KeyStart {
    const BYTES_MAX: usize = 23;

    #[inline]
    fn of(key: &[u8]) -> KeyStart {
        let word = |start: usize| match key.get(start..).unwrap_or_default() {
            [] => 0,
            rest => match rest.first_chunk() {
                Some(whole) => u64::from_be_bytes(*whole),
                None => rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)) << (64 - 8 * rest.len()),
            },
        };
        KeyStart([word(0), word(8), word(16) & !0xff | key.len().min(KeyStart::BYTES_MAX + 1) as u64])
    }

    #[inline]
    fn is_whole(self) -> bool {
        self.0[2] as u8 as usize <= KeyStart::BYTES_MAX
    }
}

struct Inputs<'a> {
    sources: &'a mut [Source],
    delta: &'a Delta,
}

impl Inputs<'_> {
    /// The input's first version from `number` on that shows.
    #[inline]
    fn next(&mut self, input: u32, number: u32, end: u32) -> Result<Option<Next>, Fault> {
        let next = |number, key, position, op| Next { key: KeyStart::of(key), input, number, end, position, op };
        let Some(source) = self.sources.get_mut(input as usize) else {
            let version = self.delta.versions.get(number as usize);
            return Ok(version.map(|version| next(number, self.delta.key(version), version.position, version.op)));
        };
        for number in number..end {
            source.heads.go_to(number)?;
            if let Some(head) = source.heads.head().filter(|head| source.shows(head)) {
                let key = KeyStart::of(head.key);
                return Ok(Some(Next { key, input, number, end, position: head.position, op: head.op }));
            }
        }
        Ok(None)
    }

    /// Of a version that is in the heap.
    fn key(&self, next: &Next) -> &[u8] {
        match self.sources.get(next.input as usize) {
            Some(source) => source.heads.head().expect("the cursor stands on this version").key,
            None => self.delta.key(&self.delta.versions[next.number as usize]),
        }
    }

    /// Which way it goes cannot be foreseen, so it takes no branch on that.
    #[inline(always)]
    fn is_below(&self, a: &Next, b: &Next) -> bool {
        let [ours, theirs] = [a, b].map(|next| u128::from(next.key.0[0]) << 64 | u128::from(next.key.0[1]));
        if ours == theirs { self.compare(a, b).is_lt() } else { ours < theirs }
    }

    #[inline]
    fn compare(&self, a: &Next, b: &Next) -> Ordering {
        match a.key.cmp(&b.key) {
            Ordering::Equal if !a.key.is_whole() => self.key(a).cmp(self.key(b)),
            order => order,
        }
    }
}

impl KeyMerge {
    /// It merges the versions that have these `numbers` in each source.
    pub fn new(sources: &mut [Source], numbers: &[Range<u32>], delta: &Delta) -> Result<KeyMerge, Fault> {
        let (mut inputs, mut heap) = (Inputs { sources, delta }, Vec::new());
        for (input, numbers) in (0..).zip(numbers.iter().chain([&(0..0)])) {
            heap.extend(inputs.next(input, numbers.start, numbers.end)?);
        }
        heap.sort_by(|a, b| inputs.compare(a, b));
        Ok(KeyMerge { heap, long_key: Vec::new() })
    }

    /// What the sources alone show. `None` if some row is not in one version's columns.
    pub fn picks(sources: &mut [Source], numbers: &[Range<u32>]) -> Result<Option<Vec<Pick>>, Fault> {
        let (delta, mut picks) = (&Delta::default(), Vec::<Pick>::new());
        let (mut merge, mut inputs) = (KeyMerge::new(sources, numbers, delta)?, Inputs { sources, delta });
        let mut streak = 0;
        loop {
            let pick = if streak >= STREAK_BEFORE_LEAP { merge.leap(&mut inputs)? } else { None };
            let pick = match pick {
                Some(pick) => pick,
                None => match merge.newest_of_next_row(&mut inputs)? {
                    None => return Ok(Some(picks)),
                    Some(Next { op: Op::Delete, .. }) => continue,
                    Some(next) if !inputs.sources[next.input as usize].has_in_columns(next.op) => return Ok(None),
                    Some(Next { input, number, .. }) => Pick { source: input, numbers: number..number + 1 },
                },
            };
            streak = if streak >= STREAK_BEFORE_LEAP { pick.numbers.len() } else { streak + 1 };
            match picks.last_mut() {
                Some(last) if (last.source, last.numbers.end) == (pick.source, pick.numbers.start) => {
                    last.numbers.end = pick.numbers.end;
                }
                _ => {
                    streak = pick.numbers.len();
                    picks.push(pick);
                }
            }
        }
    }

    /// Takes many rows at once: where one source has them to itself, or has the very keys of others that are all older.
    /// That is how a job in key order lies over its table. The delta must be empty.
    fn leap(&mut self, inputs: &mut Inputs) -> Result<Option<Pick>, Fault> {
        // A sorted heap is still a heap.
        self.heap.sort_by(|a, b| inputs.compare(a, b).then(b.position.cmp(&a.position)));
        let Some(&newest) = self.heap.first() else { return Ok(None) };
        let equal = self.heap.iter().take_while(|next| inputs.compare(next, &newest).is_eq()).count();
        let bound = self.heap.get(equal).map(|next| inputs.key(next).to_vec());
        let (source, mut end) = (&inputs.sources[newest.input as usize], newest.end);
        for next in &self.heap[1..equal] {
            let older = &inputs.sources[next.input as usize];
            let (theirs, ours) = (older.piece.segment.summary(), source.piece.segment.summary());
            let is_hidden = theirs.is_plain && theirs.positions.end() < ours.positions.start();
            end = end.min(newest.number + if is_hidden { source.heads.keys_in_common(&older.heads) } else { 0 });
        }
        if end == newest.number || !source.is_plain() {
            return Ok(None);
        }

        let source = &mut inputs.sources[newest.input as usize];
        if let Some(bound) = bound {
            // Keys that are in common lie in the page in hand, and a bound beyond them is not worth finding.
            source.heads.go_to(if equal > 1 { end - 1 } else { newest.number })?;
            if equal == 1 || source.heads.head().is_some_and(|last| last.key >= &bound[..]) {
                end = end.min(source.heads.count_below(&bound)?);
            }
        }
        let numbers = newest.number..source.first_cut(newest.number..end)?;
        for next in self.heap.drain(..equal).collect::<Vec<_>>() {
            self.heap.extend(inputs.next(next.input, next.number + numbers.len() as u32, next.end)?);
        }
        self.heap.sort_by(|a, b| inputs.compare(a, b));
        Ok(Some(Pick { source: newest.input, numbers }))
    }

    /// Returns whether the stretch has more.
    pub fn pick(&mut self, sources: &mut [Source], delta: &Delta, batch: &mut Batch) -> Result<bool, Fault> {
        let mut inputs = Inputs { sources, delta };
        for _ in 0..batch.room() {
            let Some(newest) = self.newest_of_next_row(&mut inputs)? else { break };
            match inputs.sources.get(newest.input as usize) {
                None => batch.add_from_delta(delta, &delta.versions[newest.number as usize])?,
                Some(source) if source.has_in_columns(newest.op) => {
                    if !source.is_unwanted {
                        batch.add(newest.input, newest.number..newest.number + 1);
                    }
                }
                Some(_) if newest.op == Op::Delete => {}
                Some(_) if newest.key.is_whole() => {
                    let bytes = newest.key.0.map(u64::to_be_bytes);
                    batch.look_up(&bytes.as_flattened()[..bytes[2][7].into()])?;
                }
                Some(_) => batch.look_up(&self.long_key)?,
            }
            if batch.room() == 0 {
                break;
            }
        }
        Ok(!self.heap.is_empty())
    }

    #[inline]
    fn newest_of_next_row(&mut self, inputs: &mut Inputs) -> Result<Option<Next>, Fault> {
        let Some(mut newest) = self.heap.first().copied() else { return Ok(None) };
        if !newest.key.is_whole() {
            inputs.key(&newest).clone_into(&mut self.long_key);
        }
        self.step(inputs)?;
        while let Some(next) = self.heap.first()
            && next.key == newest.key
            && (next.key.is_whole() || inputs.key(next) == self.long_key)
        {
            if next.position > newest.position {
                newest = *next;
            }
            self.step(inputs)?;
        }
        Ok(Some(newest))
    }

    /// Replaces the first of the heap with its input's next.
    #[inline]
    fn step(&mut self, inputs: &mut Inputs) -> Result<(), Fault> {
        let Next { input, number, end, .. } = self.heap[0];
        let sinking = match inputs.next(input, number + 1, end)? {
            Some(next) => next,
            None => self.heap.pop().expect("the heap has a first"),
        };
        let (heap, mut hole) = (&mut self.heap[..], 0);
        while let Some(left) = heap.get(2 * hole + 1) {
            let is_right_lower = heap.get(2 * hole + 2).is_some_and(|right| inputs.is_below(right, left));
            let child = 2 * hole + 1 + usize::from(is_right_lower);
            if !inputs.is_below(&heap[child], &sinking) {
                break;
            }
            heap[hole] = heap[child];
            hole = child;
        }
        if let Some(hole) = heap.get_mut(hole) {
            *hole = sinking;
        }
        Ok(())
    }
}
