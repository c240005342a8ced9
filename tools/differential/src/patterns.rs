//! Fills in what stands between « and » in a pattern of `families.toml`.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// Cases, accents, marks and punctuation: what collations disagree about.
const LETTERS: &str = "aaaAAbbBcCeEzZéÉèäÄßñøσςΣя中😀\u{301}  -_.19";

pub fn expand(pattern: &str, dice: &mut StdRng) -> String {
    let (mut text, mut rest) = (String::new(), pattern);
    while let Some((before, after)) = rest.split_once('«') {
        let (blank, after) = after.split_once('»').expect("each « has its »");
        text += before;
        text += &fill(blank, dice);
        rest = after;
    }
    text + rest
}

fn fill(blank: &str, dice: &mut StdRng) -> String {
    let number = |text: &str| text.parse::<usize>().expect("a pattern's bounds are numbers");
    if let Some((first, last)) = blank.split_once("..") {
        return format!("{:01$}", dice.random_range(number(first)..=number(last)), first.len());
    }
    let (alphabet, length_max): (Vec<char>, _) = match blank.split_once(' ') {
        Some(("digits", length)) => (('0'..='9').collect(), number(length)),
        Some(("letters", length)) => (LETTERS.chars().collect(), number(length)),
        _ => return pick(&blank.split('|').collect::<Vec<_>>(), dice).to_string(),
    };
    (0..dice.random_range(1..=length_max)).map(|_| pick(&alphabet, dice)).collect()
}

pub fn pick<'a, T>(choices: &'a [T], dice: &mut StdRng) -> &'a T {
    choices.choose(dice).expect("there is a choice")
}
