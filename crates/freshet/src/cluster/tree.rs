//! Who follows whom. Twelve replicas in three regions make this tree:
//!
//! ```text
//!   region 1    d1, d2 ─→ r1, r2, r3, r4
//!   region 2           ═→ r5 ─→ r6, r7, r8
//!   region 3           ═→ r9 ─→ r10, r11, r12
//! ```
//!
//! More replicas make it deeper, and add nothing to the decoders' load. A replica's list is its parent,
//! its elder siblings, and then two from beyond the parent: decoders, or a grandparent and an uncle. So
//! if a parent is lost, only its eldest child takes its place, and the others follow that one. Nobody lists a
//! later replica, so there is no loop.

/// The region of the primary and the decoders.
pub const HOME: u16 = 1;
/// Replicas of the home region that follow decoders. Any other region has one, its lead.
const HOME_ROOTS: usize = 4;
const FAN_OUT: usize = 3;
/// How many upstreams from beyond its parent a replica lists.
const BEYOND: usize = 2;

/// Each kind is counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feeder {
    Decoder(usize),
    Replica(usize),
}

pub struct Place {
    pub region: u16,
    /// In order of preference.
    pub upstreams: Vec<Feeder>,
}

/// A place for each replica, region by region.
pub fn plan(replicas: usize, regions: u16, decoders: usize) -> Vec<Place> {
    let mut places: Vec<Place> = Vec::new();
    let mut first_decoder = 0;
    for region in HOME..=regions {
        let (first, regions_left) = (places.len(), usize::from(regions - region) + 1);
        let roots = if region == HOME { HOME_ROOTS } else { 1 };
        let replica = |index| Feeder::Replica(first + index);
        for index in 0..(replicas - first).div_ceil(regions_left) {
            let Some(rank) = index.checked_sub(roots) else {
                let upstreams = (0..decoders).map(|next| Feeder::Decoder((first_decoder + next) % decoders)).collect();
                places.push(Place { region, upstreams });
                first_decoder += 1;
                continue;
            };
            let (parent, elders) = (rank / FAN_OUT, index - rank % FAN_OUT..index);
            let beyond: Vec<_> = match parent.checked_sub(roots) {
                None if roots == 1 => places[first].upstreams.clone(),
                None => (1..roots).map(|next| replica((parent + next) % roots)).collect(),
                Some(rank) => vec![replica(rank / FAN_OUT), replica(parent - rank % FAN_OUT + (rank + 1) % FAN_OUT)],
            };
            let family = [parent].into_iter().chain(elders).map(replica);
            places.push(Place { region, upstreams: family.chain(beyond.into_iter().take(BEYOND)).collect() });
        }
    }
    places
}

#[cfg(test)]
mod tests {
    use super::Feeder::{Decoder, Replica};
    use super::*;

    /// Whom each replica follows while `lost` is away.
    fn parents(places: &[Place], lost: Option<Feeder>) -> Vec<(u16, Feeder)> {
        let alive = places.iter().enumerate().filter(|&(index, _)| Some(Replica(index)) != lost);
        alive.map(|(_, place)| (place.region, *place.upstreams.iter().find(|&&it| Some(it) != lost).unwrap())).collect()
    }

    #[test]
    fn the_eldest_child_stands_in_for_a_lead() {
        let places = plan(12, 3, 2);
        assert_eq!(places.iter().map(|place| place.region).collect::<Vec<_>>(), [1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3]);
        assert_eq!(places[4].upstreams, [Decoder(0), Decoder(1)]);
        assert_eq!(places[5].upstreams, [Replica(4), Decoder(0), Decoder(1)]);
        assert_eq!(places[7].upstreams, [Replica(4), Replica(5), Replica(6), Decoder(0), Decoder(1)]);
        assert_eq!(places[8].upstreams, [Decoder(1), Decoder(0)]);
    }

    #[test]
    fn one_copy_enters_each_far_region_whichever_node_is_lost() {
        let places = plan(200, 3, 2);
        for lost in (0..200).map(Replica).chain((0..2).map(Decoder)).map(Some).chain([None]) {
            let is_far = |region, parent| !matches!(parent, Replica(index) if places[index].region == region);
            let crossing = parents(&places, lost).into_iter().filter(|&(region, parent)| is_far(region, parent));
            let regions: Vec<_> = crossing.map(|(region, _)| region).filter(|&region| region != HOME).collect();
            assert_eq!(regions, [2, 3], "without {lost:?}");
        }
    }

    #[test]
    fn more_replicas_cost_no_node_more() {
        let of_decoders = |replicas| {
            let listed = plan(replicas, 3, 2).into_iter().flat_map(|place| place.upstreams);
            listed.filter(|feeder| matches!(feeder, Decoder(_))).count()
        };
        assert_eq!(of_decoders(1000), of_decoders(12));
        let parents = parents(&plan(1000, 3, 2), None);
        assert!(parents.iter().all(|(_, one)| parents.iter().filter(|(_, other)| one == other).count() <= FAN_OUT));
    }
}
