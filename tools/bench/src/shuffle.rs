//! Seeded disorder that needs no memory: a job visits 60M keys at random, and a check asks when it visited any one.

const ROUNDS: u64 = 4;

/// A number that depends on every bit of `parts`; seeds for separate purposes are made with it.
pub fn mix(parts: &[u64]) -> u64 {
    parts.iter().fold(0x9e37_79b9_7f4a_7c15, |state, part| {
        let state = (state ^ part).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let state = (state ^ (state >> 29)).wrapping_mul(0x94d0_49bb_1331_11eb);
        state ^ (state >> 32)
    })
}

/// A permutation of `0..len`: a Feistel network over the next power of four, repeated until it lands in range.
pub struct Shuffle {
    len: u64,
    half_bits: u32,
    seed: u64,
}

impl Shuffle {
    pub fn new(len: i64, seed: u64) -> Shuffle {
        let len = len as u64;
        Shuffle { len, half_bits: len.next_power_of_two().trailing_zeros().div_ceil(2), seed }
    }

    pub fn forward(&self, index: i64) -> i64 {
        self.walk(index, |round| round)
    }

    pub fn backward(&self, value: i64) -> i64 {
        self.walk(value, |round| ROUNDS - 1 - round)
    }

    fn walk(&self, from: i64, round_key: impl Fn(u64) -> u64) -> i64 {
        let mask = (1 << self.half_bits) - 1;
        let mut value = from as u64;
        loop {
            let (mut left, mut right) = (value >> self.half_bits, value & mask);
            for round in 0..ROUNDS {
                (left, right) = (right, left ^ (mix(&[self.seed ^ round_key(round), right]) & mask));
            }
            value = (right << self.half_bits) | left;
            if value < self.len {
                return value as i64;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_value_comes_once_and_leads_back_to_its_index() {
        for len in [1, 2, 3, 4, 5, 17, 1000, 4096] {
            let shuffle = Shuffle::new(len, 7);
            let mut values: Vec<i64> = (0..len).map(|index| shuffle.forward(index)).collect();
            assert!(values.iter().map(|&value| shuffle.backward(value)).eq(0..len));
            values.sort_unstable();
            assert!(values.into_iter().eq(0..len));
        }
    }

    #[test]
    fn neighbours_land_all_over_the_range() {
        let shuffle = Shuffle::new(1_000_000, 7);
        let tenths: std::collections::BTreeSet<i64> = (0..200).map(|index| shuffle.forward(index) / 100_000).collect();
        assert_eq!(tenths.len(), 10);
    }
}
