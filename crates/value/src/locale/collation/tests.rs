//! These need the locale `en_US.UTF-8`, which `scripts/install-dependencies test` installs.

use freshet_types::SqlState;
use freshet_types::settings::{CollationDefinition, CollationProbe};
use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use super::characters::Characters;
use super::native::{LibcLocale, libc_version};
use super::order::Order;
use super::{Collations, probe};

/// As a source on this very machine would describe it.
fn english() -> CollationDefinition {
    let (name, locale) = ("english".to_owned(), "en_US.UTF-8".to_owned());
    let plain =
        CollationDefinition { name, ctype: locale.clone(), locale, version: libc_version(), ..Default::default() };
    let (order, mut words) = (Order::unchecked(&plain).unwrap(), probe::words());
    words.sort_by(|left, right| order.compare(left, right).then(left.cmp(right)));
    let case = Characters::nearest(&plain).unwrap().case_digests().collect();
    let probe = CollationProbe { order: probe::digest(&words.join(probe::SEPARATOR)), case, letters: None };
    CollationDefinition { probe: Some(probe), ..plain }
}

#[test]
fn sort_keys_order_text_as_the_c_library_compares_it() {
    let collations = Collations::of_source(&[english()]);
    let english = collations.find("english").unwrap();
    let (library, ascii) = (LibcLocale::open("en_US.UTF-8").unwrap(), String::from_iter('\u{1}'..='\u{7f}'));
    let alphabets = [
        &ascii,
        "aA1 -",
        "aé\u{301}\u{300}½²12'’",
        "a日本😀\u{200b}яЯ1 ",
        "l·L и\u{306}\u{323}1",
        "اأ\u{654}ב 1한",
        "𠀀か゛カーｶ€1a ",
    ];
    for alphabet in alphabets {
        let letter = prop::sample::select(alphabet.chars().collect::<Vec<_>>());
        let word = prop::collection::vec(letter, 0..7).prop_map(String::from_iter);
        let mut runner = TestRunner::new(ProptestConfig {
            cases: 2,
            max_shrink_iters: 0,
            failure_persistence: None,
            ..Default::default()
        });
        let outcome = runner.run(&prop::collection::vec(word, 5000), |mut words| {
            words.sort_by_cached_key(|word| english.sort_key(word).unwrap());
            let disorder = words.windows(2).find(|pair| english.compare(&pair[0], &pair[1]).unwrap().is_gt());
            assert_eq!(disorder, None);
            assert!(words.windows(2).all(|pair| library.compare(&pair[0], &pair[1]).is_le()));
            assert!(words.iter().is_sorted_by_key(|word| {
                let mut weights = Vec::new();
                english.primary_weights(word, &mut weights).unwrap();
                weights
            }));
            Ok(())
        });
        assert!(outcome.is_ok(), "in {alphabet}");
    }
}

#[test]
fn another_version_or_another_order_is_refused() {
    let older = CollationDefinition { version: Some("2.17".into()), ..english() };
    let mut patched = english();
    patched.probe.as_mut().unwrap().order ^= 1;
    for (definition, reason) in [(older, "is 2.17 on the source"), (patched, "sorts a list of words differently")] {
        let collations = Collations::of_source(&[definition]);
        let collation = collations.find("english").unwrap();
        assert_eq!(collation.compare("a", "B").unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
        assert!(collation.problem().unwrap().contains(reason));
        assert_eq!(collation.upper("André").unwrap(), "ANDRÉ");
        assert!(collation.check_classes("plain").is_ok() && collation.check_classes("André").is_err());
    }
}

#[test]
fn case_is_refused_only_for_characters_on_which_the_source_disagrees() {
    let mut newer = english();
    let cyrillic = probe::CASE_BLOCKS.iter().position(|block| block.contains(&'я')).unwrap();
    newer.probe.as_mut().unwrap().case[cyrillic] ^= 1;
    let collations = Collations::of_source(&[newer]);
    assert_eq!(collations.find("english").unwrap().lower("ÉΣ").unwrap(), "éσ");
    assert_eq!(collations.find("english").unwrap().lower("ÉЯ").unwrap_err().state, SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn the_probe_has_every_character_that_has_case() {
    let has_case = |&it: &char| !it.to_lowercase().eq([it]) || !it.to_uppercase().eq([it]);
    let missed =
        ('\0'..=char::MAX).filter(has_case).find(|it| !probe::CASE_BLOCKS.iter().any(|block| block.contains(it)));
    assert_eq!(missed, None);
}
