//! A database's collations, as far as this machine can match them.
//!
//! A collation orders text here only if its provider, locale and version are the source's, and it sorts a [probe] as the
//! source did. It changes the case only of characters on which the two were seen to agree. All else is refused, unless the
//! operator has named a stand-in. Each collation is loaded and checked when a statement first needs it.
//!
//! Strings are equal only if their bytes are, except under a nondeterministic collation. So most statements that only
//! test for equality, group or join need no library at all.

mod ascii;
mod characters;
mod glibc;
mod libraries;
mod native;
mod order;
pub mod probe;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::collections::HashMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::settings::{CollationDefinition, CollationProvider};
use freshet_types::{SqlError, SqlResult};

pub use self::characters::CharacterClass;
use self::characters::Characters;
use self::libraries::is_c;
use self::order::Order;
use super::Derivation;

/// Two are equal only if they are the same one, or both have nothing from a source.
pub struct Collations {
    all: Vec<Collation>,
    numbers: HashMap<String, usize>,
    is_from_source: bool,
}

impl Collations {
    pub fn of_source(definitions: &[CollationDefinition]) -> Collations {
        static IDS: AtomicU64 = AtomicU64::new(0);
        let numbers: HashMap<_, _> =
            definitions.iter().enumerate().map(|(number, it)| (it.name.clone(), number)).collect();
        let collation = |(number, definition): (usize, &CollationDefinition)| Collation {
            number,
            id: IDS.fetch_add(1, Relaxed),
            stand_in: definition.stand_in.as_ref().and_then(|name| Some(definitions[*numbers.get(name)?].clone())),
            definition: definition.clone(),
            order: OnceLock::new(),
            characters: OnceLock::new(),
        };
        Collations { all: definitions.iter().enumerate().map(collation).collect(), numbers, is_from_source: true }
    }

    pub fn is_from_source(&self) -> bool {
        self.is_from_source
    }

    pub fn find(&self, name: &str) -> Option<&Collation> {
        self.numbers.get(name).map(|&number| &self.all[number])
    }

    pub fn get(&self, derivation: &Derivation) -> SqlResult<&Collation> {
        let name = derivation.name()?;
        self.find(name).ok_or_else(|| SqlError::unsupported(format_args!("the collation \"{name}\"")))
    }

    pub fn numbered(&self, number: usize) -> Option<&Collation> {
        self.all.get(number)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Collation> {
        self.all.iter()
    }
}

/// Those of a database of Freshet's own.
impl Default for Collations {
    fn default() -> Collations {
        let c = |name: &str| CollationDefinition {
            name: name.to_owned(),
            provider: CollationProvider::Builtin,
            locale: "C".to_owned(),
            ctype: "C".to_owned(),
            ..CollationDefinition::default()
        };
        Collations {
            is_from_source: false,
            ..Collations::of_source(&[CollationDefinition::DEFAULT, "C", "POSIX"].map(c))
        }
    }
}

impl PartialEq for Collations {
    fn eq(&self, other: &Collations) -> bool {
        std::ptr::eq(self, other) || !(self.is_from_source || other.is_from_source)
    }
}

impl fmt::Debug for Collations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} collations", self.all.len())
    }
}

pub struct Collation {
    number: usize,
    id: u64,
    definition: CollationDefinition,
    stand_in: Option<CollationDefinition>,
    order: OnceLock<Result<Order, Unmatched>>,
    characters: OnceLock<Result<CheckedCharacters, Unmatched>>,
}

struct CheckedCharacters {
    characters: Characters,
    /// Where their case is not the source's.
    differing_blocks: Vec<RangeInclusive<char>>,
    /// Whether the classes of characters beyond ASCII are the source's.
    has_classes: OnceLock<bool>,
    classes: [OnceLock<Vec<RangeInclusive<char>>>; CharacterClass::ALL.len()],
}

/// Why this machine cannot do what the source does.
#[derive(Clone, Debug)]
struct Unmatched {
    reason: String,
    remedy: String,
}

impl Unmatched {
    fn new(reason: impl Into<String>, remedy: impl Into<String>) -> Unmatched {
        Unmatched { reason: reason.into(), remedy: remedy.into() }
    }

    fn missing_locale(name: &str) -> Unmatched {
        let language = name.split('.').next().unwrap_or(name);
        let remedy = format!(
            "Install it, and restart this node. On Debian and Ubuntu: apt-get install locales && localedef -i {language} \
             -f UTF-8 {language}.UTF-8"
        );
        Unmatched::new(format!("the locale {name} is not installed here"), remedy + ".")
    }
}

impl Collation {
    /// Stands for it in a plan.
    pub fn number(&self) -> usize {
        self.number
    }

    /// No other in this process has had the same.
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn definition(&self) -> &CollationDefinition {
        &self.definition
    }

    pub fn is_nondeterministic(&self) -> bool {
        self.definition.is_nondeterministic
    }

    /// Fails if this machine does not have its order.
    pub fn sorts_by_bytes(&self) -> SqlResult<bool> {
        Ok(matches!(self.order()?, Order::Bytes))
    }

    pub fn compare(&self, left: &str, right: &str) -> SqlResult<Ordering> {
        let order = self.order()?.compare(left, right);
        Ok(if self.is_nondeterministic() { order } else { order.then_with(|| left.cmp(right)) })
    }

    /// Appends the weights of the text's letters, without their accents and case. Texts whose weights differ are ordered as those are.
    pub fn primary_weights(&self, text: &str, out: &mut Vec<u8>) -> SqlResult<()> {
        self.order().map(|order| order.primary_weights(text, out))
    }

    /// Bytes that compare as the text does.
    pub fn sort_key(&self, text: &str) -> SqlResult<Vec<u8>> {
        self.sort_key_holding(text, if self.is_nondeterministic() { "" } else { text })
    }

    /// A sort key whose ties are broken by `held`, and from which [`Collation::held_by`] gets that back.
    pub fn sort_key_holding(&self, text: &str, held: &str) -> SqlResult<Vec<u8>> {
        let mut key = self.order()?.weights(text);
        key.push(0);
        key.extend_from_slice(held.as_bytes());
        Ok(key)
    }

    pub fn held_by(key: &[u8]) -> &[u8] {
        key.iter().position(|&byte| byte == 0).map_or(&[], |end| &key[end + 1..])
    }

    /// Whether only ASCII has case and classes.
    pub fn knows_only_ascii(&self) -> bool {
        let used = self.stand_in.as_ref().unwrap_or(&self.definition);
        used.provider != CollationProvider::Icu && is_c(&used.ctype)
    }

    pub fn lower(&self, text: &str) -> SqlResult<String> {
        self.change_case(text, false)
    }

    pub fn upper(&self, text: &str) -> SqlResult<String> {
        self.change_case(text, true)
    }

    /// The members of a class. Ask [`Collation::check_classes`] before using it on a text.
    pub fn class(&self, class: CharacterClass) -> SqlResult<&[RangeInclusive<char>]> {
        let checked = self.characters()?;
        let is_member = checked.characters.class(class).ok_or_else(|| {
            SqlError::unsupported(format_args!("[:{}:] under the collation \"{}\"", class.name(), self.definition.name))
        })?;
        Ok(checked.classes[class as usize].get_or_init(|| {
            let mut ranges: Vec<RangeInclusive<char>> = Vec::new();
            for member in ('\u{1}'..=char::MAX).filter(|&it| is_member(it)) {
                match ranges.last_mut().filter(|last| *last.end() as u32 + 1 == member as u32) {
                    Some(last) => *last = *last.start()..=member,
                    None => ranges.push(member..=member),
                }
            }
            ranges
        }))
    }

    /// ASCII's classes are the same in every version of a library. Those of other characters are not.
    pub fn check_classes(&self, text: &str) -> SqlResult<()> {
        let checked = self.characters()?;
        let is_same_library = || match self.definition.probe.as_ref().and_then(|probe| probe.letters) {
            _ if self.stand_in.is_some() || self.knows_only_ascii() => true,
            _ if !checked.differing_blocks.is_empty() => false,
            Some(letters) => checked.characters.count_letters() == Some(letters),
            None => self.definition.version.is_some() && self.order().is_ok(),
        };
        if text.is_ascii() || *checked.has_classes.get_or_init(is_same_library) {
            return Ok(());
        }
        Err(self.refusal("a class of characters beyond ASCII", &other_unicode()))
    }

    /// For an operator: how this machine's order is not the source's, if it is not.
    pub fn problem(&self) -> Option<String> {
        let CollationDefinition { name, locale, stand_in, .. } = &self.definition;
        let named = format!("collation \"{name}\" ({locale})");
        match (self.loaded_order(), stand_in) {
            (Err(Unmatched { reason, remedy }), _) => {
                Some(format!("{named}: queries that need its order are refused, because {reason}. {remedy}"))
            }
            (Ok(_), Some(other)) => Some(format!(
                "{named}: this machine's \"{other}\" stands in for it, so answers may differ from the source's."
            )),
            (Ok(_), None) => None,
        }
    }

    fn change_case(&self, text: &str, to_upper: bool) -> SqlResult<String> {
        let CheckedCharacters { characters, differing_blocks, .. } = self.characters()?;
        match differing_blocks.iter().find_map(|block| text.chars().find(|it| block.contains(it))) {
            Some(character) => Err(self.refusal(&format!("the case of \"{character}\""), &other_unicode())),
            None => Ok(characters.change_case(text, to_upper)),
        }
    }

    fn order(&self) -> SqlResult<&Order> {
        self.loaded_order().as_ref().map_err(|why| self.refusal("the order of text", why))
    }

    fn loaded_order(&self) -> &Result<Order, Unmatched> {
        self.order.get_or_init(|| match &self.stand_in {
            Some(stand_in) => Order::unchecked(stand_in),
            None if self.definition.provider == CollationProvider::Builtin => Ok(Order::Bytes),
            None => Order::matching(&self.definition),
        })
    }

    fn characters(&self) -> SqlResult<&CheckedCharacters> {
        let load = || {
            let characters = Characters::nearest(self.stand_in.as_ref().unwrap_or(&self.definition))?;
            let mut differing_blocks = Vec::new();
            if self.stand_in.is_none() && !self.knows_only_ascii() {
                let expected = self.definition.probe.as_ref().map_or(&[][..], |probe| &probe.case);
                let differing =
                    characters.case_digests().enumerate().filter(|(at, ours)| expected.get(*at) != Some(ours));
                differing_blocks.extend(differing.map(|(at, _)| probe::CASE_BLOCKS[at].clone()));
            }
            Ok(CheckedCharacters {
                characters,
                differing_blocks,
                has_classes: OnceLock::new(),
                classes: Default::default(),
            })
        };
        self.characters.get_or_init(load).as_ref().map_err(|why| self.refusal("the case or class of text", why))
    }

    fn refusal(&self, what: &str, Unmatched { reason, remedy }: &Unmatched) -> SqlError {
        let name = &self.definition.name;
        SqlError::unsupported(format_args!("{what} under the source's collation \"{name}\""))
            .with_detail(format!("The answer could differ from the source's: {reason}."))
            .with_hint(format!("{remedy} Or ask for COLLATE \"C\", or give the decoder a --collation-stand-in."))
    }
}

fn other_unicode() -> Unmatched {
    Unmatched::new(
        "this machine lacks the source's locale, or knows another edition of Unicode",
        "Give replicas the source's locale and libraries.",
    )
}
