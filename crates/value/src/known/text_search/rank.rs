//! `ts_rank`. Each step has the width that it has in PostgreSQL's `tsrank.c`, so the last bit agrees too.

use freshet_types::{SqlError, SqlResult};

use super::query::{Connective, Node, Query, Word};
use super::vector::{POSITION_MAX, Positions, Vector};

/// What the weights `D`, `C`, `B` and `A` count for.
pub const DEFAULT_WEIGHTS: [f32; 4] = [0.1, 0.2, 0.4, 1.0];
/// The sum of `1 / n²`.
const SERIES_LIMIT: f64 = 1.644_934_066_85;

/// How well `vector` fits `query`. `normalization` has a bit for each way to scale that.
pub fn rank(
    weights: [f32; 4],
    vector: &Vector,
    query: &Query,
    normalization: i64,
    major_version: u32,
) -> SqlResult<f32> {
    let Some(root) = query.0.as_ref().filter(|_| vector.lexemes() > 0) else { return Ok(0.0) };
    let mut words = query.words();
    words.sort_by_key(|word| (&word.lexeme, word.is_prefix));
    words.dedup_by_key(|word| (&word.lexeme, word.is_prefix));
    if words.windows(2).any(|pair| pair[0].lexeme == pair[1].lexeme) {
        return Err(SqlError::unsupported("ranking by a lexeme both as a prefix and as a whole"));
    }
    let needs_all = matches!(root, Node::Both(Connective::And | Connective::Phrase(_), _)) && words.len() > 1;
    let mut rank =
        if needs_all { by_distance(weights, vector, &words) } else { by_count(weights, vector, &words, major_version) };
    let (length, lexemes) = (vector.length(), vector.lexemes());
    let by_logarithm = |rank: f32, count: usize| (f64::from(rank) / ((count as f64 + 1.0).ln() / 2_f64.ln())) as f32;
    for bit in [1, 2, 8, 16, 32].into_iter().filter(|bit| normalization & bit != 0) {
        rank = match bit {
            1 => by_logarithm(rank, length),
            2 => rank / length as f32,
            8 => rank / lexemes as f32,
            16 => by_logarithm(rank, lexemes),
            _ => rank / (rank + 1.0),
        };
    }
    Ok(rank)
}

/// Each position and what it counts for. A lexeme that has none stands at the last.
fn weighed(positions: &Positions, weights: [f32; 4]) -> impl Iterator<Item = (u32, f32)> {
    let own = positions.iter().map(move |(&at, &weight)| (at, weights[usize::from(weight)]));
    own.chain(positions.is_empty().then_some((POSITION_MAX, weights[0])))
}

fn by_count(weights: [f32; 4], vector: &Vector, words: &[&Word], major_version: u32) -> f32 {
    let mut rank = 0_f32;
    for positions in words.iter().flat_map(|word| vector.find(&word.lexeme, word.is_prefix)) {
        let (mut sum, mut best, mut best_divisor) = (0_f32, -1_f32, 1_f32);
        for ((_, weight), number) in weighed(positions, weights).zip(1_u32..) {
            let divisor = (number * number) as f32;
            sum += weight / divisor;
            if weight > best {
                (best, best_divisor) = (weight, divisor);
            }
        }
        // From 19 `calc_rank_or` adds in another order, and so rounds otherwise.
        let promoted =
            if major_version >= 19 { sum - best / best_divisor + best } else { best + sum - best / best_divisor };
        rank = (f64::from(rank) + f64::from(promoted) / SERIES_LIMIT) as f32;
    }
    rank / words.len() as f32
}

fn by_distance(weights: [f32; 4], vector: &Vector, words: &[&Word]) -> f32 {
    // Of each earlier word, only the last lexeme that it has matched counts.
    let (mut rank, mut earlier) = (None::<f32>, Vec::<&Positions>::new());
    for word in words {
        for ours in vector.find(&word.lexeme, word.is_prefix) {
            for theirs in &earlier {
                let pairs =
                    weighed(ours, weights).flat_map(|one| weighed(theirs, weights).map(move |other| (one, other)));
                for ((at, weight), (other_at, other_weight)) in pairs {
                    let nearness = match at.abs_diff(other_at) {
                        0 if !ours.is_empty() && !theirs.is_empty() => continue,
                        0 | 101.. => 1e-30,
                        distance => (1.0 / (1.005 + 0.05 * (f64::from(distance) / 1.5 - 2.0).exp())) as f32,
                    };
                    let gain = f64::from(weight * other_weight * nearness).sqrt() as f32;
                    rank = Some(
                        rank.map_or(gain, |rank| (1.0 - (1.0 - f64::from(rank)) * (1.0 - f64::from(gain))) as f32),
                    );
                }
            }
        }
        earlier.extend(vector.find(&word.lexeme, word.is_prefix).last());
    }
    rank.unwrap_or(1e-20)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ranks are those that PostgreSQL 17 and 19 give.
    #[test]
    fn a_rank_is_rounded_as_in_the_sources_version() {
        let (vector, query) = (Vector::parse("cat:1A,9,10,14 dog:4").unwrap(), Query::parse("cat").unwrap());
        let ranks = [17, 19].map(|version| rank([0.1, 0.2, 0.4, 1.0], &vector, &query, 0, version).unwrap());
        assert_eq!(ranks, [0.6336797, 0.63367957]);
    }
}
