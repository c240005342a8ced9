//! Picks a stretch's rows by merging the keys of its segments and of the delta: of each row's versions that show, the
//! one with the highest position.

use std::cmp::Ordering;

use freshet_segments::is_whole_row;
use freshet_types::{Fault, KeyRange, Lsn, Op};

use super::batch::Batch;
use super::delta::Delta;
use super::source::Source;

/// A stretch may be nearly all deleted, and no step may take long.
const ROWS_PASSED_MAX: usize = 64 << 10;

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

    #[inline]
    fn compare(&self, a: &Next, b: &Next) -> Ordering {
        match a.key.cmp(&b.key) {
            Ordering::Equal if !a.key.is_whole() => self.key(a).cmp(self.key(b)),
            order => order,
        }
    }
}

impl KeyMerge {
    pub fn new(sources: &mut [Source], delta: &Delta, stretch: &KeyRange) -> Result<KeyMerge, Fault> {
        let (mut inputs, mut heap) = (Inputs { sources, delta }, Vec::new());
        for input in 0..=inputs.sources.len() {
            let numbers = inputs.sources.get_mut(input).map_or(Ok(0..0), |source| source.numbers_in(stretch))?;
            heap.extend(inputs.next(input as u32, numbers.start, numbers.end)?);
        }
        heap.sort_by(|a, b| inputs.compare(a, b));
        Ok(KeyMerge { heap, long_key: Vec::new() })
    }

    /// Returns whether the stretch has more.
    pub fn pick(&mut self, sources: &mut [Source], delta: &Delta, batch: &mut Batch) -> Result<bool, Fault> {
        let mut inputs = Inputs { sources, delta };
        for _ in 0..ROWS_PASSED_MAX {
            let Some(&first) = self.heap.first().filter(|_| batch.room() > 0) else { break };
            if !first.key.is_whole() {
                inputs.key(&first).clone_into(&mut self.long_key);
            }
            let mut newest = first;
            self.step(&mut inputs)?;
            while let Some(next) = self.heap.first()
                && next.key == first.key
                && (first.key.is_whole() || inputs.key(next) == self.long_key)
            {
                if next.position > newest.position {
                    newest = *next;
                }
                self.step(&mut inputs)?;
            }
            match inputs.sources.get(newest.input as usize) {
                None => batch.add_from_delta(delta, &delta.versions[newest.number as usize])?,
                Some(source) if is_whole_row(newest.op) && source.columns.has_whole_rows() => {
                    if !source.is_unwanted {
                        batch.add(newest.input, newest.number..newest.number + 1);
                    }
                }
                Some(_) if newest.op == Op::Delete => {}
                Some(_) if first.key.is_whole() => {
                    let bytes = first.key.0.map(u64::to_be_bytes);
                    batch.look_up(&bytes.as_flattened()[..bytes[2][7].into()])?;
                }
                Some(_) => batch.look_up(&self.long_key)?,
            }
        }
        Ok(!self.heap.is_empty())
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
            let is_right_lower = heap.get(2 * hole + 2).is_some_and(|right| inputs.compare(right, left).is_lt());
            let child = 2 * hole + 1 + usize::from(is_right_lower);
            if inputs.compare(&heap[child], &sinking).is_ge() {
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
