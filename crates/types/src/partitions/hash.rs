//! The hash by which PostgreSQL places a row in a hash partition: `compute_partition_hash_value`,
//! over Bob Jenkins's `lookup3`. Stored rows rest on it, so it is the same in every version.
//!
//! A big-endian server hashes bytes otherwise. The decoder passes on no hash bounds of such a one.

use crate::Value;

const SEED: u64 = 0x7a5b_2236_7996_dcfd;
const DAYS_TO_2000: i64 = 10_957;
const DAY_MICROS: i64 = 86_400_000_000;
const STATE_BYTES: usize = 12;

/// The hash of a key that has no NULL. `None` for a value whose hash is not known here.
pub(super) fn of_key(values: &[Value]) -> Option<u64> {
    values.iter().try_fold(0_u64, |all, value| {
        let spread = [0x49a0_f4dd_15e5_a8e3, all << 54, all >> 7];
        Some(all ^ spread.into_iter().fold(of_value(value)?, u64::wrapping_add))
    })
}

fn of_value(value: &Value) -> Option<u64> {
    Some(match value {
        Value::Int(number) => of_integer(*number),
        // PostgreSQL counts from the year 2000, but for the infinities.
        &Value::Timestamp(micros) if micros != i64::MAX => of_integer(micros.checked_sub(DAYS_TO_2000 * DAY_MICROS)?),
        &Value::Date(days) if days != i32::MIN && days != i32::MAX => of_integer(i64::from(days) - DAYS_TO_2000),
        Value::Uuid(bytes) => of_bytes(bytes),
        Value::Bytes(bytes) => of_bytes(bytes),
        Value::Text(text) => of_bytes(text.as_bytes()),
        _ => return None,
    })
}

/// The halves are folded so that an integer has one hash, whatever its type.
fn of_integer(number: i64) -> u64 {
    let high = (number >> 32) as u32;
    of_bytes(&(number as u32 ^ if number < 0 { !high } else { high }).to_le_bytes())
}

fn of_bytes(bytes: &[u8]) -> u64 {
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    add(&mut state, &SEED.rotate_left(32).to_le_bytes());
    mix(&mut state);
    let (blocks, rest) = bytes.as_chunks::<STATE_BYTES>();
    for block in blocks {
        add(&mut state, block);
        mix(&mut state);
    }
    // The last block leaves out the lowest byte of the third word.
    let (low, high) = rest.split_at(rest.len().min(8));
    add(&mut state, &[low, &[0], high].concat());
    for (round, turn) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (word, other) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[word] = (state[word] ^ other).wrapping_sub(other.rotate_left(turn));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

/// Adds at most [`STATE_BYTES`] to the state, as little-endian words.
fn add(state: &mut [u32; 3], bytes: &[u8]) {
    for (place, &byte) in bytes.iter().enumerate() {
        state[place / 4] = state[place / 4].wrapping_add(u32::from(byte) << (8 * (place % 4)));
    }
}

fn mix(state: &mut [u32; 3]) {
    for (round, turn) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [word, next, last] = [round % 3, (round + 1) % 3, (round + 2) % 3];
        state[word] = state[word].wrapping_sub(state[last]) ^ state[last].rotate_left(turn);
        state[last] = state[last].wrapping_add(state[next]);
    }
}
