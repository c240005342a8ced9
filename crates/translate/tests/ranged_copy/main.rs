//! A model of copying a table beside the stream, in ranges of pages that each have their own
//! snapshot. The product's own `RangedCopy` decides what is read, and when the table is whole.
//!
//! The promise: once the table is called whole, it equals the source at that commit and at every
//! later one. With all the [rules] no seed breaks it, and without any one of them some seed does.
//!
//! `--nocapture` prints a counterexample for each rule. `SEEDS=1000000` tries more seeds, and
//! `EXAMPLES=30` picks each counterexample as the shortest of so many.

mod decoder;
mod ranks;
mod replica;
mod rules;
mod script;
mod source;

use std::collections::BTreeMap;

use rules::Rules;
use script::{Step, World, draw, run, shorten};
use source::{Identity, Statement};

const ALL_RULES: Rules = Rules { without: None };
/// How far to look for a seed that needs a rule.
const SEARCHED_SEEDS: u64 = 200_000;

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}

fn identity_of(seed: u64) -> Identity {
    match seed % 4 {
        0 => Identity::Place,
        1 => Identity::Counted,
        _ => Identity::PrimaryKey,
    }
}

/// Describes the shortest script that these failing seeds come down to.
fn counterexample(rules: Rules, seeds: impl IntoIterator<Item = u64>) -> Option<String> {
    let scripts = seeds.into_iter().map(|seed| (seed, shorten(rules, identity_of(seed), draw(seed))));
    let (seed, script) = scripts.min_by_key(|(_, script)| script.len())?;
    let steps: Vec<String> = script.iter().map(|step| format!("    {step:?}")).collect();
    let error = run(rules, identity_of(seed), &script).unwrap_err();
    Some(format!("seed {seed}, {:?}: {error}\n{}", identity_of(seed), steps.join("\n")))
}

#[test]
fn a_whole_table_equals_the_source_at_every_commit() {
    let mut counts = BTreeMap::<&str, u64>::new();
    for seed in (0..).take(setting("SEEDS", 20_000)) {
        let Ok(events) = run(ALL_RULES, identity_of(seed), &draw(seed)) else {
            panic!("{}", counterexample(ALL_RULES, [seed]).unwrap());
        };
        events.into_iter().for_each(|event| *counts.entry(event).or_default() += 1);
    }
    println!("{counts:?}");
    for event in ["resumed midway", "lost a landmark", "swept", "one snapshot", "copied a key twice"] {
        assert!(counts.contains_key(event), "no finished copy has this: {event}");
    }
}

#[test]
fn without_any_one_rule_some_seed_fails() {
    let mut needless = Vec::new();
    for &rule in rules::ALL {
        let rules = Rules { without: Some(rule) };
        let fails = |rules, seed| run(rules, identity_of(seed), &draw(seed)).is_err();
        let seeds = (0..SEARCHED_SEEDS).filter(|&seed| fails(rules, seed));
        let seeds = seeds.inspect(|&seed| assert!(!fails(ALL_RULES, seed), "seed {seed} fails with all the rules"));
        match counterexample(rules, seeds.take(setting("EXAMPLES", 1))) {
            Some(example) => println!("without {rule:?}, {example}"),
            None => needless.push(rule),
        }
    }
    assert!(needless.is_empty(), "no seed needs {needless:?}");
}

#[test]
fn a_copy_ends_while_every_row_keeps_getting_partial_versions() {
    let mut world = World::new(ALL_RULES, Identity::PrimaryKey);
    for round in 0..30 {
        let update = |id| Statement::Update { id, new_id: id, page: (round + id) % 3, keeps_long: true };
        world.take((0..2).map(|id| Step::Client(0, update(id)))).unwrap();
        world.take_round().unwrap();
    }
    assert!(world.is_whole());
}
