//! Picks a stretch's rows from what its segments alone would show, but for those that the delta replaces, deletes or adds.
//! It costs in proportion to the delta, whatever the segments' size.

use std::sync::Arc;

use freshet_segments::{Location, Pick};
use freshet_types::Fault;

use super::batch::Batch;
use super::delta::Delta;
use super::source::Source;

pub struct Patch {
    picks: Arc<[Pick]>,
    /// How many picks are done with, and how many versions of the next.
    picked: usize,
    taken: u32,
    /// In each source, of each of the delta's keys.
    locations: Vec<Vec<Location>>,
    patched: usize,
}

impl Patch {
    /// All of each source has committed, as far as the snapshot goes.
    pub fn new(sources: &[Source], picks: Arc<[Pick]>, delta: &Delta) -> Result<Patch, Fault> {
        let locate =
            |source: &Source| source.piece.segment.locate(delta.versions.iter().map(|version| delta.key(version)));
        let locations = sources.iter().map(locate).collect::<Result<_, _>>()?;
        Ok(Patch { picks, picked: 0, taken: 0, locations, patched: 0 })
    }

    /// Returns whether the stretch has more.
    pub fn pick(&mut self, sources: &[Source], delta: &Delta, batch: &mut Batch) -> Result<bool, Fault> {
        while batch.room() > 0 {
            let Some(&Pick { source, ref numbers }) = self.picks.get(self.picked) else {
                if self.patched == delta.versions.len() {
                    return Ok(false);
                }
                self.patch(sources, delta, batch)?;
                continue;
            };
            let (start, changed) = (numbers.start + self.taken, self.locations[source as usize].get(self.patched));
            let unchanged = (start..changed.map_or(numbers.end, |it| it.numbers.start.min(numbers.end))).len();
            let (is_changed, length) = (changed.is_some_and(|it| it.numbers.contains(&start)), numbers.len());
            self.taken += match unchanged {
                0 => u32::from(self.patch(sources, delta, batch)? && is_changed),
                _ if sources[source as usize].is_unwanted => unchanged as u32,
                _ => {
                    let count = unchanged.min(batch.room()) as u32;
                    batch.add(source, start..start + count);
                    count
                }
            };
            if self.taken as usize == length {
                (self.picked, self.taken) = (self.picked + 1, 0);
            }
        }
        Ok(true)
    }

    /// Takes the delta's next version. Returns whether that has settled its row, or whether the segments have the last word.
    fn patch(&mut self, sources: &[Source], delta: &Delta, batch: &mut Batch) -> Result<bool, Fault> {
        let (index, version) = (self.patched, &delta.versions[self.patched]);
        self.patched += 1;
        let located = self.locations.iter().zip(sources).filter_map(|(at, source)| Some((at[index].position?, source)));
        match located.max_by_key(|(position, _)| *position).filter(|(position, _)| *position >= version.position) {
            None => batch.add_from_delta(delta, version)?,
            Some((position, source)) if source.has_cut(position) => batch.look_up(delta.key(version))?,
            Some(_) => return Ok(false),
        }
        Ok(true)
    }
}
