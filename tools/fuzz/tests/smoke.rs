//! Every target takes its samples, and the same blind mutations of them in every run.

use std::panic;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_fuzz::TARGETS;
use rand::prelude::*;

const MUTANTS: usize = 1000;

/// A session survives a statement's panic, so only the hook can tell.
static PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn no_target_panics_on_damaged_samples() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        PANICKED.store(true, Ordering::SeqCst);
        print(panic);
    }));
    for target in TARGETS {
        let (samples, mut parse, mut dice) = ((target.samples)(), (target.start)(), StdRng::seed_from_u64(0));
        let mutants = (0..MUTANTS).map(|_| mutant(&samples, &mut dice));
        for input in samples.iter().cloned().chain(mutants) {
            parse(&input);
            assert!(!PANICKED.load(Ordering::SeqCst), "{} panics on {}", target.name, input.escape_ascii());
        }
    }
}

fn mutant(samples: &[Vec<u8>], dice: &mut StdRng) -> Vec<u8> {
    let mut bytes = samples.choose(dice).unwrap().clone();
    for _ in 0..dice.random_range(1..4) {
        let at = dice.random_range(0..=bytes.len());
        let replaced = at..bytes.len().min(at + dice.random_range(0..9));
        let other = samples.choose(dice).unwrap();
        let with = match dice.random_range(0..4) {
            0 => Vec::new(),
            1 => vec![*[0, b'9', 0x7f, 0xff].choose(dice).unwrap(); replaced.len()],
            2 => replaced.clone().map(|_| dice.random()).collect(),
            _ => other[dice.random_range(0..other.len())..].iter().take(16).copied().collect(),
        };
        bytes.splice(replaced, with);
    }
    bytes
}
