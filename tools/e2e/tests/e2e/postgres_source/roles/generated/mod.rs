//! Seeded stories of rights, with real logins and the source as the oracle. `RIGHTS_SEED` chooses another story.

mod changes;
mod markers;
mod namesakes;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Makes statements from patterns.
struct Dice(StdRng);

impl Dice {
    fn new() -> Dice {
        Dice(StdRng::seed_from_u64(std::env::var("RIGHTS_SEED").map_or(1, |seed| seed.parse().unwrap())))
    }

    fn pick<'a>(&mut self, choices: &[&'a str]) -> &'a str {
        choices[self.0.random_range(0..choices.len())]
    }

    /// Puts one of its choices in the place of each `{this|that}`.
    fn fill(&mut self, pattern: &str) -> String {
        let mut text = pattern.to_owned();
        while let Some(start) = text.rfind('{') {
            let end = start + text[start..].find('}').unwrap();
            let choice = self.pick(&Vec::from_iter(text[start + 1..end].split('|'))).to_owned();
            text.replace_range(start..=end, &choice);
        }
        text
    }

    /// Every line of `patterns` so many `times`, filled in and shuffled.
    fn deal(&mut self, patterns: &str, times: usize) -> Vec<String> {
        let mut all = Vec::new();
        for pattern in lines(patterns).repeat(times) {
            all.insert(self.0.random_range(0..=all.len()), self.fill(pattern));
        }
        all
    }
}

fn lines(text: &str) -> Vec<&str> {
    text.lines().map(str::trim).filter(|line| !line.is_empty()).collect()
}
