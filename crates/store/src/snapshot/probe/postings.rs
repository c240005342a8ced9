//! The numbers in one run that meet a [condition on tokens](Wanted), in order.
//!
//! ```text
//! wanted   fat & (cat | ra:*)
//! fat      2 5 9 12 40 …       read by leaps, where it lies
//! cat      5 41                likewise
//! ra:*     9 (ran), 3 (rat)    several tokens, so their numbers are sorted first
//! numbers  5 9
//! ```
//!
//! The rarest lists propose a number, and the others leap to it. So the cost follows the rarest
//! tokens, and a reader that stops early pays only for sorting.

use std::collections::BTreeSet;
use std::io;
use std::iter::Peekable;
use std::ops::Range;
use std::vec;

use freshet_segments::index_runs::{IndexRun, RunReader};
use freshet_types::index::{EntryRange, Wanted};

use super::sources::{log_bounds, prefix_hash};
use crate::indexes::KeyedEntry;

/// Past every number.
const END: u64 = u64::MAX;
/// A list steps over so many numbers at most, and is searched for one that lies further.
const NEAR: u64 = 16;
/// Checking a row costs as much as sorting so many numbers.
const SORTED_FOR_A_ROW: u64 = 64;
/// How many numbers of one run a probe may hold.
const SORTED_MAX: u64 = 1 << 20;
/// So many lists are looked at, or numbers sorted, in the time of one step.
const GLANCES_FOR_A_STEP: u64 = 4;

/// The work that a probe has done on lists, and the bound at which it gives up.
#[derive(Default)]
pub struct Effort {
    glances: u64,
    pub steps_max: u64,
}

impl Effort {
    #[inline]
    fn add(&mut self, glances: u64) -> io::Result<()> {
        self.glances += glances;
        if self.glances / GLANCES_FOR_A_STEP > self.steps_max { Err(too_many()) } else { Ok(()) }
    }
}

/// A probe gives up at any error of a run.
fn too_many() -> io::Error {
    io::ErrorKind::QuotaExceeded.into()
}

/// What is left of one run's numbers for one probe.
pub struct Postings {
    root: Node,
    from: u64,
    /// Whether a part of the condition was too dear to ask, so that some numbers may fail it.
    pub is_loose: bool,
}

struct Node {
    numbers: Numbers,
    /// What the last seek found.
    head: Option<u64>,
    /// No more numbers than this meet it.
    count: u64,
    /// How many numbers it has to sort.
    unsorted: u64,
}

enum Numbers {
    OfToken {
        reader: RunReader,
        token: Vec<u8>,
        ranks: Range<u64>,
    },
    /// Of several tokens, before the first seek.
    Unsorted {
        reader: RunReader,
        ranks: Range<u64>,
    },
    Sorted(Peekable<vec::IntoIter<u32>>),
    /// The rarest part is first.
    AtLeast(usize, Vec<Node>),
}

/// Finds a condition's ranges in a run.
struct Opener<'a> {
    run: &'a IndexRun,
    /// The reader that last found nothing.
    spare: Option<RunReader>,
    is_loose: bool,
}

impl Postings {
    /// `None` if the run surely has no such number.
    pub fn open(run: &IndexRun, wanted: &Wanted) -> io::Result<Option<Postings>> {
        let mut opener = Opener { run, spare: None, is_loose: false };
        match opener.node(wanted)? {
            Some(root) if root.unsorted > SORTED_MAX => Err(too_many()),
            root => Ok(root.map(|root| Postings { root, from: 0, is_loose: opener.is_loose })),
        }
    }

    /// The next number. `None` ends the list.
    pub fn next(&mut self, effort: &mut Effort) -> io::Result<Option<u32>> {
        let number = self.root.seek(self.from, effort)?;
        self.from = number.saturating_add(1);
        Ok(number.try_into().ok())
    }
}

impl Opener<'_> {
    fn node(&mut self, wanted: &Wanted) -> io::Result<Option<Node>> {
        let (mut needed, all) = match wanted {
            Wanted::Within(range) => return self.leaf(range),
            Wanted::AtLeast(needed, all) => (*needed, all),
        };
        assert!(needed > 0, "an index cannot find the rows that have no entry");
        let mut parts = Vec::new();
        for (done, part) in all.iter().enumerate() {
            if parts.len() + all.len() - done < needed {
                break;
            }
            parts.extend(self.node(part)?);
        }
        let Some(spare) = parts.len().checked_sub(needed) else { return Ok(None) };
        parts.sort_by_key(|part| part.count);
        let count: u64 = parts[..=spare].iter().map(|part| part.count).sum();
        if spare == 0 {
            let rest = parts.split_off(1);
            parts.extend(rest.into_iter().filter(|part| part.unsorted <= count * SORTED_FOR_A_ROW));
            self.is_loose |= parts.len() < needed;
            needed = parts.len();
        }
        if parts.len() == 1 {
            return Ok(parts.pop());
        }
        let unsorted = parts.iter().map(|part| part.unsorted).sum();
        Ok(Some(Node { numbers: Numbers::AtLeast(needed, parts), head: None, count, unsorted }))
    }

    fn leaf(&mut self, range: &EntryRange) -> io::Result<Option<Node>> {
        let run = self.run;
        if !run.overlaps(&range.entries) || !prefix_hash(range).map_or(Ok(true), |hash| run.may_hold(hash))? {
            return Ok(None);
        }
        let mut reader = self.spare.take().unwrap_or_else(|| run.entries());
        let ranks = reader.ranks(&range.entries)?;
        if ranks.is_empty() {
            self.spare = Some(reader);
            return Ok(None);
        }
        let (mut token, mut last, count) = (Vec::new(), Vec::new(), ranks.end - ranks.start);
        reader.read(ranks.end - 1, &mut last)?;
        reader.read(ranks.start, &mut token)?;
        let (numbers, unsorted) = match token == last {
            true => (Numbers::OfToken { reader, token, ranks }, 0),
            false => (Numbers::Unsorted { reader, ranks }, count),
        };
        Ok(Some(Node { numbers, head: None, count, unsorted }))
    }
}

impl Node {
    /// The least number that meets the node and is not below `from`, which must never decrease.
    #[inline]
    fn seek(&mut self, from: u64, effort: &mut Effort) -> io::Result<u64> {
        match self.head {
            Some(head) if head >= from => Ok(head),
            _ => Ok(*self.head.insert(self.numbers.seek(from, effort)?)),
        }
    }
}

impl Numbers {
    fn seek(&mut self, from: u64, effort: &mut Effort) -> io::Result<u64> {
        let Ok(least) = u32::try_from(from) else { return Ok(END) };
        match self {
            Numbers::OfToken { reader, token, ranks } => {
                let first = ranks.start;
                while let Some(rank) = ranks.next() {
                    let number = reader.number(rank)?;
                    if number >= least {
                        return effort.add(1).map(|()| number.into());
                    }
                    if rank == first && rank + NEAR < ranks.end && reader.number(rank + NEAR)? < least {
                        ranks.start = reader.rank(token, least)?;
                    }
                }
                Ok(END)
            }
            Numbers::Unsorted { reader, ranks } => {
                effort.add(ranks.end - ranks.start)?;
                let mut numbers = ranks.map(|rank| reader.number(rank)).collect::<io::Result<Vec<_>>>()?;
                numbers.sort_unstable();
                *self = Numbers::Sorted(numbers.into_iter().peekable());
                self.seek(from, effort)
            }
            Numbers::Sorted(numbers) => {
                while numbers.next_if(|&number| number < least).is_some() {}
                Ok(numbers.peek().map_or(END, |&number| number.into()))
            }
            Numbers::AtLeast(needed, parts) => seek_among(parts, *needed, from, effort),
        }
    }
}

fn seek_among(parts: &mut [Node], needed: usize, mut from: u64, effort: &mut Effort) -> io::Result<u64> {
    // A number that so many parts lack cannot have enough of the others.
    let decisive = parts.len() - needed + 1;
    loop {
        effort.add(decisive as u64)?;
        let mut proposed = END;
        for part in &mut parts[..decisive] {
            proposed = proposed.min(part.seek(from, effort)?);
        }
        if proposed == END || needed == 1 {
            return Ok(proposed);
        }
        let (mut lacking, mut next) = (0, END);
        for part in &mut *parts {
            let head = part.seek(proposed, effort)?;
            if head > proposed {
                (lacking, next) = (lacking + 1, next.min(head));
                if lacking == decisive {
                    break;
                }
            }
        }
        if lacking < decisive {
            return Ok(proposed);
        }
        from = next;
    }
}

/// The keys whose entries in a log meet `wanted`, in order. Those may be the entries of several versions.
pub fn keys_in<'a>(entries: &'a BTreeSet<KeyedEntry>, wanted: &Wanted) -> Vec<&'a [u8]> {
    let (needed, mut keys) = match wanted {
        Wanted::Within(range) if range.entries.is_empty() => return Vec::new(),
        Wanted::Within(range) => (1, Vec::from_iter(entries.range(log_bounds(&range.entries)).map(|it| &it.key[..]))),
        Wanted::AtLeast(needed, parts) => {
            let (mut keys, mut possible) = (Vec::new(), parts.len());
            for part in parts {
                let own = keys_in(entries, part);
                possible -= usize::from(own.is_empty());
                if possible < *needed {
                    return Vec::new();
                }
                keys.extend(own);
            }
            (*needed, keys)
        }
    };
    keys.sort();
    keys.chunk_by(|a, b| a == b).filter(|same| same.len() >= needed).map(|same| same[0]).collect()
}
