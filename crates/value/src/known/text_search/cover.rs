//! `ts_rank_cd`: a rank from the *covers*, which are the shortest stretches of a vector that meet the query.
//! Each step has the width and the order that it has in PostgreSQL's `calc_rank_cd`.

use freshet_types::SqlResult;

use super::matching::{Occurrences, Stretch};
use super::query::Query;
use super::vector::Vector;

/// How densely the query's words lie in the vector. `check` is asked now and then whether to go on.
pub fn cover_density(
    weights: [f32; 4],
    vector: &Vector,
    query: &Query,
    normalization: i64,
    check: &dyn Fn() -> SqlResult<()>,
) -> SqlResult<f32> {
    let Some(root) = &query.0 else { return Ok(0.0) };
    let words = query.words();
    let mut found = Vec::new();
    for (lexeme, positions) in vector.0.iter().filter(|(lexeme, _)| words.iter().any(|word| word.stands_for(lexeme))) {
        let is_asked = |weight: u8| words.iter().any(|word| word.stands_for(lexeme) && word.takes(weight));
        found.extend(
            positions.iter().filter(|(_, weight)| is_asked(**weight)).map(|(&at, &weight)| (at, weight, lexeme)),
        );
    }
    if found.is_empty() {
        return Ok(0.0);
    }
    found.sort_unstable();
    let entries = words.iter().map(|word| {
        let own =
            found.iter().enumerate().filter(|(_, (_, weight, lexeme))| word.stands_for(lexeme) && word.takes(*weight));
        own.map(|(index, (at, ..))| (index, *at)).collect()
    });
    let occurrences = Occurrences { entries: entries.collect(), words };
    let holds = |first, last| root.holds(&Stretch(&occurrences, first, last));

    let (mut rank, mut from, mut middles) = (0.0, 0, Vec::new());
    while let Some(last) = (from..found.len()).find(|&last| holds(from, last)) {
        check()?;
        let first = (from..=last).rev().find(|&first| holds(first, last)).expect("the whole stretch holds");
        let inverse: f64 =
            found[first..=last].iter().map(|(_, weight, _)| 1.0 / f64::from(weights[usize::from(*weight)])).sum();
        let (steps, start, end) = (last - first, found[first].0, found[last].0);
        let noise = ((end - start) as usize).checked_sub(steps).unwrap_or(steps / 2);
        rank += (steps + 1) as f64 / inverse / (1 + noise) as f64;
        middles.push(f64::from(start + end) / 2.0);
        from = first + 1;
    }
    let nearness: f64 = middles.windows(2).filter(|pair| pair[1] > pair[0]).map(|pair| 1.0 / (pair[1] - pair[0])).sum();
    let (length, lexemes) = (vector.length() as f64, vector.lexemes() as f64);
    for bit in [1, 2, 4, 8, 16, 32].into_iter().filter(|bit| normalization & bit != 0) {
        rank /= match bit {
            1 => (length + 1.0).ln(),
            2 => length,
            4 if nearness > 0.0 => middles.len() as f64 / nearness,
            4 => 1.0,
            8 => lexemes,
            16 => (lexemes + 1.0).ln() / 2_f64.ln(),
            _ => rank + 1.0,
        };
    }
    Ok(rank as f32)
}
