//! Turns sorted versions into a segment: splits their rows into places, has each encoded, and writes the file.

use std::cmp::Reverse;
use std::path::Path;

use freshet_env::Env;
use freshet_types::cell::{Cell, Content, Kind};
use freshet_types::{Fault, Lsn};
use parquet::errors::ParquetError;

use crate::compression::Codec;
use crate::encode::{Encoder, narrow};
use crate::index::{Index, Place, Strings};
use crate::row_pages;
use crate::version::{Origin, Summary, Version, is_whole_row};

/// How many stretches [`Summary::keys`] divides a segment into.
const KEY_STEPS: usize = 8;
/// What a version takes at a place that has been split off, even if it has NULL there.
const SPLIT_VALUE_BYTES: usize = size_of::<Kind>() + size_of::<&[u8]>();
/// So only as many places are split off at a time as weigh what the rows do, or this many.
const SPLIT_PLACES_MIN: usize = 12;

/// Creates the file and syncs it, but not its directory. `versions` are sorted by key, and then by position, descending.
pub fn write(env: &Env, path: &Path, versions: &[Version]) -> Result<Summary, Fault> {
    let mut summary = summarize(versions);
    let columns = encode(versions, summary.row_bytes)
        .map_err(|cause| Fault::Store(format!("{} could not be encoded: {cause}", path.display())))?;
    let file = env.disk.create(path).map_err(Fault::disk(path))?;
    file.write_at(0, &columns).map_err(Fault::disk(path))?;
    let columns_end = columns.len() as u64;
    drop(columns);
    let (row_tree, end) = row_pages::write(&*file, columns_end, versions, &summary).map_err(Fault::disk(path))?;
    (summary.row_tree, summary.file_bytes) = (Some(row_tree), end);
    file.sync().map_err(Fault::disk(path))?;
    Ok(summary)
}

fn summarize(versions: &[Version]) -> Summary {
    let first = versions.first().expect("a segment is never empty").head;
    let staged_by = |origin| if let Origin::Staged(xid) = origin { Some(xid) } else { None };
    let steps = KEY_STEPS.min(versions.len() - 1).max(1);
    let mut summary = Summary {
        versions: versions.len() as u64,
        file_bytes: 0,
        row_bytes: 0,
        keys: (0..=steps).map(|step| versions[(versions.len() - 1) * step / steps].head.key.to_vec()).collect(),
        staged_by: staged_by(first.origin),
        committed_by: Lsn(0),
        positions: first.position..=first.position,
        is_plain: true,
        row_tree: None,
    };
    let mut previous = None;
    for Version { head, row } in versions {
        assert_eq!(staged_by(head.origin), summary.staged_by, "one transaction stages all of a segment, or none does");
        if let Some((key, position)) = previous.replace((head.key, Reverse(head.position))) {
            let order = key.cmp(head.key);
            assert!(order.then(position.cmp(&Reverse(head.position))).is_le(), "a segment's versions are sorted");
            summary.is_plain &= order.is_lt();
        }
        if let Origin::Committed(commit) = head.origin {
            summary.committed_by = summary.committed_by.max(commit);
        }
        summary.is_plain &= is_whole_row(head.op);
        summary.row_bytes += (head.key.len() + row.len()) as u64;
        summary.positions = head.position.min(*summary.positions.start())..=head.position.max(*summary.positions.end());
    }
    summary
}

fn encode(versions: &[Version], row_bytes: u64) -> Result<Vec<u8>, ParquetError> {
    // Every place costs something for every version, so one long row among many short ones keeps its end to itself.
    let places_max = 16 + 4 * row_bytes as usize / versions.len();
    let at_a_time = SPLIT_PLACES_MIN.max(row_bytes as usize / versions.len() / SPLIT_VALUE_BYTES);
    let mut rests = Vec::from_iter(versions.iter().map(|version| version.row));
    let mut values = split(versions, &mut rests, at_a_time);
    let count = values.len() + count_places(versions, &rests, places_max - values.len());
    let mut encoder = Encoder::new(count, row_bytes);

    let keys: Vec<_> = versions.iter().map(|version| version.head.key).collect();
    let key_pages = encoder.plain_strings("key", &keys, Codec::Lz4)?;
    let mut of_heads = |name, number: fn(&Version) -> u64| {
        encoder.numbers(name, &versions.iter().map(|version| number(version) as i64).collect::<Vec<_>>())
    };
    let index = Index {
        versions: narrow(versions.len())?,
        first_keys: key_pages.pages().iter().map(|page| keys[page.first_row as usize].to_vec()).collect(),
        keys: key_pages.clone(),
        positions: of_heads("position", |version| version.head.position.0)?,
        commits: of_heads("commit", |version| match version.head.origin {
            Origin::Committed(commit) => commit.0.wrapping_sub(version.head.position.0),
            Origin::Staged(_) => 0,
        })?,
        ops: of_heads("op", |version| version.head.op as u64)?,
        places: {
            let mut places = Vec::with_capacity(count);
            while !values.is_empty() {
                for values in values {
                    places.push(values.encode(places.len(), (&keys, &key_pages), &mut encoder)?);
                }
                values = split(versions, &mut rests, at_a_time.min(count - places.len()));
            }
            places
        },
        // Only cursors read the rests, so their weight is of no interest.
        rests: Strings::InRows { bytes: 0 },
        is_all_split: versions.iter().zip(&rests).all(|(it, rest)| rest.is_empty() || !is_whole_row(it.head.op)),
    };
    encoder.finish(&index)
}

/// How many more places can be split off `rests`.
fn count_places(versions: &[Version], rests: &[&[u8]], places_max: usize) -> usize {
    let whole = versions.iter().zip(rests).filter(|(version, _)| is_whole_row(version.head.op));
    // A value takes at least a byte.
    whole.fold(0, |most, (_, &(mut rest))| match rest.len() > most {
        true => most.max(std::iter::from_fn(|| Cell::take(&mut rest)).take(places_max).count()),
        false => most,
    })
}

/// Takes the values at the next places off `rests`, which are what is left of each row.
fn split<'a>(versions: &[Version], rests: &mut [&'a [u8]], places_max: usize) -> Vec<PlaceValues<'a>> {
    let mut places = Vec::<PlaceValues>::new();
    for (row, (version, rest)) in versions.iter().zip(rests).enumerate() {
        for place in 0..if is_whole_row(version.head.op) { places_max } else { 0 } {
            let Some(cell) = Cell::take(rest) else { break };
            if place == places.len() {
                places.push(PlaceValues::default());
            }
            places[place].set(row, cell, versions.len());
        }
    }
    places
}

/// Each vector is empty until it has a value to hold, and may end early.
#[derive(Default)]
struct PlaceValues<'a> {
    kinds: Vec<Kind>,
    numbers: Vec<i64>,
    strings: Vec<&'a [u8]>,
}

impl<'a> PlaceValues<'a> {
    #[inline(always)]
    fn set(&mut self, row: usize, cell: Cell<'a>, rows: usize) {
        #[inline(always)]
        fn set<T: Copy>(values: &mut Vec<T>, row: usize, value: T, filler: T, rows: usize) {
            if values.len() != row || row == 0 {
                values.reserve_exact(rows - values.len());
                values.resize(row, filler);
            }
            values.push(value);
        }
        set(&mut self.kinds, row, cell.kind, Kind::ABSENT, rows);
        match cell.content {
            Content::Nothing => {}
            Content::Number(number) => set(&mut self.numbers, row, number, number, rows),
            Content::String(string) => set(&mut self.strings, row, string, &[], rows),
        }
    }

    fn encode(
        mut self,
        number: usize,
        (keys, key_pages): (&[&[u8]], &Strings),
        encoder: &mut Encoder,
    ) -> Result<Place, ParquetError> {
        let rows = keys.len();
        self.kinds.resize(rows, Kind::ABSENT);
        if let Some(&last) = self.numbers.last() {
            self.numbers.resize(rows, last);
        }
        if !self.strings.is_empty() {
            self.strings.resize(rows, &[]);
        }
        let is_uniform = self.kinds.iter().fold(true, |is_uniform, kind| is_uniform & (*kind == self.kinds[0]));
        let kinds: Vec<i64> =
            self.kinds[..if is_uniform { 1 } else { rows }].iter().map(|kind| kind.0.into()).collect();
        Ok(Place {
            kinds: encoder.numbers(&format!("kind_{number}"), &kinds)?,
            numbers: encoder.numbers(&format!("number_{number}"), &self.numbers)?,
            // A key that is one UUID has the very bytes of its column, and those do not compress.
            strings: if self.strings == keys {
                key_pages.clone()
            } else {
                encoder.strings(&format!("string_{number}"), &self.strings)?
            },
        })
    }
}
