//! Merges runs into one, a bounded step at a time, holding a few blocks of each.
//!
//! The result has no filter: finding an entry in one large run reads one cold block, as a filter would.

use std::io;

use super::block::start_of;
use super::files::Appender;
use super::run::{IndexRun, RunWriter};
use super::tree::RunReader;

/// A merge that is under way.
pub struct RunMerge<F> {
    renumber: F,
    /// Each list is ordered by its inputs' present items, with the least last.
    entries: Inputs,
    untold: Inputs,
    writer: RunWriter,
}

#[allow(clippy::vec_box, reason = "they change places at most steps")]
type Inputs = Vec<Box<Input>>;

struct Input {
    index: usize,
    reader: RunReader,
    next_rank: u64,
    entry: Vec<u8>,
    /// Zero if there is no number.
    start: u128,
    /// The present item's new number. `None` before the first, and for one that is left out.
    number: Option<u32>,
}

impl<F: Fn(usize, u32) -> Option<u32>> RunMerge<F> {
    /// `renumber` is given the index of a run and one of its numbers. It returns the number in the
    /// new run, or `None` to leave the item out. It must keep the order of each run's numbers.
    pub fn new(runs: &[IndexRun], renumber: F) -> RunMerge<F> {
        let inputs = |reader: fn(&IndexRun) -> RunReader| {
            let input = |(index, run)| Input {
                index,
                reader: reader(run).in_bulk(),
                next_rank: 0,
                entry: Vec::new(),
                start: 0,
                number: None,
            };
            runs.iter().enumerate().map(input).map(Box::new).collect()
        };
        RunMerge {
            renumber,
            entries: inputs(IndexRun::entries),
            untold: inputs(IndexRun::untold),
            writer: RunWriter::default(),
        }
    }

    /// Reads at most so many items. Returns whether any are left.
    pub fn step(&mut self, out: &mut Appender, items: usize) -> io::Result<bool> {
        for _ in 0..items {
            let is_untold = self.entries.is_empty();
            let inputs = if is_untold { &mut self.untold } else { &mut self.entries };
            let Some(mut input) = inputs.pop() else { return Ok(false) };
            match input.number {
                Some(number) if is_untold => self.writer.push_untold(out, number)?,
                Some(number) => self.writer.push(out, &input.entry, number)?,
                None => {}
            }
            if input.next_rank == input.reader.count() {
                continue;
            }
            input.number = (self.renumber)(input.index, input.reader.read(input.next_rank, &mut input.entry)?);
            input.start = input.number.map_or(0, |_| start_of(&input.entry));
            input.next_rank += 1;
            // An input with nothing to write stays last, so that it moves on before any other writes.
            let later = inputs.partition_point(|other| other.start > input.start);
            let alike = inputs[later..].iter().take_while(|other| other.start == input.start).count();
            let place = later + inputs[later..later + alike].partition_point(|other| other.item() > input.item());
            inputs.insert(place, input);
        }
        Ok(true)
    }

    /// Does what is left of the merge.
    pub fn finish(mut self, out: &mut Appender) -> io::Result<IndexRun> {
        self.step(out, usize::MAX)?;
        self.writer.finish(out, &[])
    }
}

impl Input {
    #[inline]
    fn item(&self) -> Option<(&[u8], u32)> {
        self.number.map(|number| (&self.entry[..], number))
    }
}
