//! Finds the library for a collation among those that are installed.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use freshet_types::settings::CollationDefinition;

use super::Unmatched;
use super::native::{Icu, IcuLocale};

/// Before these, ICU did not read a locale's name as PostgreSQL expects.
const ICU_VERSIONS: RangeInclusive<u32> = 55..=99;

/// These two need no library.
pub fn is_c(locale: &str) -> bool {
    matches!(locale, "C" | "POSIX")
}

/// In the ICU whose collator has the source's version, or else in the newest.
pub(super) fn open_icu(source: &CollationDefinition) -> Result<Arc<IcuLocale>, Unmatched> {
    static INSTALLED: LazyLock<Vec<Icu>> = LazyLock::new(|| ICU_VERSIONS.filter_map(Icu::load).collect());
    let opened = INSTALLED.iter().filter_map(|icu| icu.open(&source.locale, source.rules.as_deref()));
    opened.max_by_key(|locale| locale.version() == source.version).map(Arc::new).ok_or_else(|| {
        let reason = format!("no ICU library that has the locale {} is installed here", source.locale);
        Unmatched::new(reason, "Install the source's version of ICU (the package libicu), and restart this node.")
    })
}
