//! The stop words and the stemmer of each language.
//!
//! Both come from crates, whose editions are not quite PostgreSQL's. The differences were found by running
//! the stemmers of PostgreSQL 14 to 19 beside ours. A word on which they may differ is refused, and so is a
//! whole language from the version on in which its stemmer was rewritten.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::LazyLock;

use freshet_types::{SqlError, SqlResult};
use rust_stemmers::{Algorithm, Stemmer};

/// PostgreSQL does not stem a longer word.
const WORD_BYTES_MAX: usize = 1000;

pub(super) struct Language {
    name: &'static str,
    algorithm: Algorithm,
    /// The code of the crate's list of stop words; then those that PostgreSQL's lacks, and those that it adds.
    stop_words: [&'static str; 3],
    /// The last PostgreSQL whose stemmer we have.
    last_version: u32,
}

const fn language(
    name: &'static str,
    algorithm: Algorithm,
    stop_words: [&'static str; 3],
    last_version: u32,
) -> Language {
    Language { name, algorithm, stop_words, last_version }
}

/// The decoder's `altered-text-search.sql` has their names too.
static LANGUAGES: [Language; 16] = {
    use Algorithm::*;
    const CLIPPED: &str = "ain aren couldn d didn doesn hadn hasn haven isn ll m ma mightn mustn needn o re shan shouldn \
        ve wasn weren won wouldn y";
    [
        language("english", English, ["en", CLIPPED, ""], 19),
        language("arabic", Arabic, [""; 3], 19),
        language("danish", Danish, ["da", "", ""], 19),
        language("dutch", Dutch, ["nl", "", ""], 18),
        language("finnish", Finnish, ["fi", "", ""], 19),
        language("french", French, ["fr", "ils les", ""], 18),
        language("german", German, ["de", "dass unsere unserem unseren unseres", "unse unsem unsen unses"], 17),
        language(
            "hungarian",
            Hungarian,
            ["hu", "elsõ elõ elõször elõtt õ õk õket", "első elő először előtt ő ők őket"],
            19,
        ),
        language("italian", Italian, ["it", "", ""], 19),
        language("norwegian", Norwegian, ["no", "", ""], 19),
        language("portuguese", Portuguese, ["pt", "estar haver ser é", ""], 19),
        language("romanian", Romanian, [""; 3], 17),
        language("russian", Russian, ["ru", "", ""], 19),
        language("spanish", Spanish, ["es", "vosotras vosotros", "vosostras vosostros"], 19),
        language("swedish", Swedish, ["sv", "", ""], 18),
        language("turkish", Turkish, ["tr", "", ""], 19),
    ]
};

/// By the number of the language.
static STOP_WORDS: LazyLock<HashSet<(usize, &str)>> = LazyLock::new(|| {
    let of_language = |(number, Language { stop_words: [code, lacked, added], .. }): (usize, &'static Language)| {
        let listed = stop_words::lookup(code).unwrap_or_default().iter().map(|word| word.trim());
        let kept = listed.filter(|word| lacked.split(' ').all(|it| it != *word));
        kept.chain(added.split_terminator(' ')).map(move |word| (number, word))
    };
    LANGUAGES.iter().enumerate().flat_map(of_language).collect()
});

/// One of the built-in dictionaries that stem, in one version of PostgreSQL.
#[derive(Clone, Copy)]
pub(super) struct Dictionary {
    number: usize,
    version: u32,
}

impl Dictionary {
    /// `None` unless we have the stemmer that this version has for the language.
    pub fn of(name: &str, version: u32) -> Option<Dictionary> {
        let number = LANGUAGES.iter().position(|it| it.name == name && version <= it.last_version)?;
        Some(Dictionary { number, version })
    }

    /// The dictionary that the same configuration has for words of ASCII.
    pub fn for_ascii(self) -> Dictionary {
        if LANGUAGES[self.number].algorithm == Algorithm::Russian { Dictionary { number: 0, ..self } } else { self }
    }

    /// The stem of a word in lower case, which had so many bytes as it was written. `None` for a stop word.
    pub fn stem<'w>(self, word: Cow<'w, str>, written_bytes: usize) -> SqlResult<Option<Cow<'w, str>>> {
        let Language { name, algorithm, .. } = LANGUAGES[self.number];
        if written_bytes > WORD_BYTES_MAX {
            return Ok(Some(word));
        } else if STOP_WORDS.contains(&(self.number, &*word)) {
            return Ok(None);
        } else if self.may_differ(&word) {
            return Err(SqlError::unsupported(format_args!("the {name} stem of \"{word}\"")));
        }
        let word = if algorithm == Algorithm::Russian { word.replace('ё', "е").into() } else { word };
        let stem = Stemmer::create(algorithm).stem(&word);
        // From 18, `added` keeps both its d's.
        let keeps_double = algorithm == Algorithm::English
            && self.version >= 18
            && stem.len() == 2
            && matches!(word.as_bytes(), [b'a' | b'e' | b'o', first, second, b'e' | b'i', ..] if first == second && b"bdfgmnprt".contains(first));
        Ok(Some(match stem {
            _ if keeps_double => word[..3].to_owned().into(),
            stem if stem.is_empty() || stem == word => word,
            stem => stem.into_owned().into(),
        }))
    }

    fn may_differ(self, word: &str) -> bool {
        let is_foreign = |character: char, own: &str| !character.is_ascii_lowercase() && !own.contains(character);
        match (LANGUAGES[self.number].algorithm, self.version) {
            (Algorithm::English, 19..) => {
                ["univers", "later", "emerg", "organ", "inter", "evening"].iter().any(|start| word.starts_with(start))
                    || ["past", "ogist", "ceedly"].iter().any(|part| word.contains(part))
                    || word.get(1..).is_some_and(|rest| rest.starts_with("ying"))
            }
            (Algorithm::Danish, _) => {
                word.chars().zip(word.chars().skip(1)).any(|(a, b)| a == b && is_foreign(a, "æøå"))
            }
            (Algorithm::Dutch, 18..) => word.contains(['à', 'â', 'è', 'ê', 'î', 'ô', 'û']),
            (Algorithm::Finnish, _) => {
                word.contains(|it| is_foreign(it, "äö-")) || word.chars().rev().take(7).any(|it| it == '-')
            }
            (Algorithm::French, _) => word.contains(['ë', 'ï']),
            (Algorithm::Italian, 18..) => word == "divano",
            (Algorithm::Norwegian, 19..) => word.contains("ers"),
            (Algorithm::Spanish, 19..) => word.contains("acion") || word.contains("ucion"),
            (Algorithm::Swedish, 18..) => word.contains("öst"),
            _ => false,
        }
    }
}
