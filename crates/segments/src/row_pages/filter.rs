//! A Bloom filter of one leaf's keys. Its bits are stored, so the hash may never change.

use freshet_types::crc32c;

/// With these, about one absent key in a hundred passes.
const BITS_FOR_A_KEY: usize = 10;
const PROBES: usize = 5;
/// An odd number near 2^64 divided by the golden ratio. Multiplying by it stirs the high bits.
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The filter of these keys, of which there is at least one.
pub fn build<'a>(keys: impl ExactSizeIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut filter = vec![0; (keys.len() * BITS_FOR_A_KEY).div_ceil(8)];
    let bytes = filter.len();
    keys.flat_map(|key| bits(key, bytes)).for_each(|bit| filter[bit / 8] |= 1 << (bit % 8));
    filter
}

/// False only if the filter was built without this key.
pub fn may_hold(filter: &[u8], key: &[u8]) -> bool {
    bits(key, filter.len()).all(|bit| filter.get(bit / 8).is_none_or(|byte| byte & (1 << (bit % 8)) != 0))
}

fn bits(key: &[u8], filter_bytes: usize) -> impl Iterator<Item = usize> + use<> {
    let mut state = u64::from(crc32c(&[key])) + 1;
    (0..PROBES).map(move |_| {
        state = (state ^ (state >> 32)).wrapping_mul(MIXER);
        (((state >> 32) * (8 * filter_bytes as u64)) >> 32) as usize
    })
}
