//! The order of a collation's text, and whether this machine has it.

use std::cmp::Ordering;
use std::sync::Arc;

use freshet_types::settings::{CollationDefinition, CollationProvider};

use super::ascii::AsciiWeights;
use super::glibc::{SortKeys, first_level};
use super::libraries::{is_c, open_icu};
use super::native::{IcuLocale, LibcLocale, libc_version};
use super::{Unmatched, probe};

pub enum Order {
    Bytes,
    Libc(LibcLocale, SortKeys, Option<Box<AsciiWeights>>),
    Icu(Arc<IcuLocale>),
}

impl Order {
    /// The source's order, by its provider, locale and version, and by the probe.
    pub(super) fn matching(source: &CollationDefinition) -> Result<Order, Unmatched> {
        let Some(expected) = source.probe.as_ref().map(|probe| probe.order) else {
            let reason =
                "the source could not show how it sorts, for its encoding is not UTF-8 or it has lost the locale";
            return Err(Unmatched::new(reason, "Check that the collation works there."));
        };
        // C libraries that have no version, such as musl, sort by bytes in every locale.
        if source.version.is_none() && Order::Bytes.digest() == expected {
            return Ok(Order::Bytes);
        }
        let order = Order::unchecked(source)?;
        let (library, version) = match &order {
            Order::Bytes => ("", source.version.clone()),
            Order::Libc(..) => ("the C library", libc_version()),
            Order::Icu(locale) => ("ICU's collator", locale.version()),
        };
        if version != source.version {
            let [theirs, ours] = [&source.version, &version].map(|version| version.as_deref().unwrap_or("unknown"));
            let reason = format!("the version of {library} is {theirs} on the source and {ours} here");
            return Err(Unmatched::new(reason, "Give replicas the source's version of that library."));
        }
        if order.digest() != expected {
            let reason =
                format!("the locale {} sorts a list of words differently here and on the source", source.locale);
            return Err(Unmatched::new(
                reason,
                "Run replicas on the same release of the operating system as the source.",
            ));
        }
        Ok(order)
    }

    /// Whatever this machine has for the provider and the locale.
    pub(super) fn unchecked(source: &CollationDefinition) -> Result<Order, Unmatched> {
        let name = &source.locale;
        match source.provider {
            CollationProvider::Builtin => Ok(Order::Bytes),
            CollationProvider::Libc if is_c(name) || name.starts_with("C.") => Ok(Order::Bytes),
            CollationProvider::Libc => {
                let locale = LibcLocale::open(name).ok_or_else(|| Unmatched::missing_locale(name))?;
                let keys = SortKeys::new(&locale).ok_or_else(|| {
                    let reason = format!("the C library's sort keys for {name} disagree with its comparisons");
                    Unmatched::new(reason, "Please report this, with the C library's version.")
                })?;
                let ascii = AsciiWeights::new(&locale).map(Box::new);
                Ok(Order::Libc(locale, keys, ascii))
            }
            CollationProvider::Icu => open_icu(source).map(Order::Icu),
        }
    }

    /// Different strings may be equal.
    pub fn compare(&self, left: &str, right: &str) -> Ordering {
        match self {
            Order::Bytes => left.cmp(right),
            Order::Libc(locale, _, ascii) => ascii
                .as_ref()
                .and_then(|ascii| ascii.compare(left, right))
                .unwrap_or_else(|| locale.compare(left, right)),
            Order::Icu(locale) => locale.compare(left, right),
        }
    }

    /// Bytes, none of them zero, that compare as the text does.
    pub fn weights(&self, text: &str) -> Vec<u8> {
        match self {
            Order::Bytes => text.into(),
            Order::Libc(locale, keys, _) => keys.of(locale, text),
            Order::Icu(locale) => locale.sort_key(text),
        }
    }

    /// Appends bytes that compare as the text does, unless they are equal.
    pub fn primary_weights(&self, text: &str, out: &mut Vec<u8>) {
        match self {
            Order::Bytes => out.extend_from_slice(text.as_bytes()),
            Order::Libc(_, _, Some(ascii)) if text.is_ascii() => ascii.append(text, out),
            Order::Libc(locale, ..) => out.extend_from_slice(first_level(&locale.transform(text))),
            Order::Icu(locale) => out.extend(locale.sort_key(text)),
        }
    }

    fn digest(&self) -> u32 {
        let mut words = probe::words();
        words.sort_by_cached_key(|&word| (self.weights(word), word));
        probe::digest(&words.join(probe::SEPARATOR))
    }
}
