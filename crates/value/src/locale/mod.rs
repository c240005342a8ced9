//! What the meaning of text and of times depends on, apart from the values themselves.
//!
//! ```text
//! zone         a session's time zone            collation    the order and the case of text
//! zone_names   how a statement names a zone     derivation   which collation an expression has
//! encoding     the bytes of the source's text
//! overrides    the source's own functions, operators, casts and names
//! assumptions  what a plan has looked up in those
//! revoked      the built-in functions that the current role has lost
//! ```

mod assumptions;
mod collation;
mod derivation;
mod encoding;
mod overrides;
mod revoked;
#[cfg(test)]
mod tests;
mod zone;
mod zone_names;

use std::sync::{Arc, LazyLock};

use freshet_types::{SqlError, SqlResult, Value};

pub use self::assumptions::Assumptions;
pub use self::collation::{CharacterClass, Collation, Collations, probe};
pub use self::derivation::Derivation;
pub use self::encoding::Encoding;
pub use self::overrides::SourceOverrides;
pub use self::revoked::Revoked;
pub use self::zone::TimeZone;
pub use self::zone_names::known_changes;

/// A session's. Two that are equal give every statement the same meaning.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Locale {
    pub zone: TimeZone,
    pub collations: Arc<Collations>,
    pub overrides: Arc<SourceOverrides>,
    /// Set for each statement, and again within a `SECURITY DEFINER` function.
    pub revoked: Revoked,
    /// Whether `bytea_output` is `escape`.
    pub escapes_bytea: bool,
    /// The zone in which the running statement was prepared, if that was another.
    pub prepared_in: Option<TimeZone>,
    pub conventions: Conventions,
}

/// What a few functions and forms of input ask of a session's settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conventions {
    /// Of PostgreSQL, whose versions differ in a few results.
    pub major_version: u32,
    /// In a date such as `01/02/2024`. `None` if that is not to be read.
    pub is_day_first: Option<bool>,
    /// Whether `lc_numeric` is known to write 1,234.5.
    pub has_english_numbers: bool,
    /// That of `lc_monetary`, if it is known.
    pub currency: Option<&'static str>,
    pub encoding: Encoding,
    /// `quote_all_identifiers`.
    pub quotes_all_names: bool,
    /// Whether `IntervalStyle` is `iso_8601`.
    pub has_iso_intervals: bool,
    /// `extra_float_digits`, unless that is above zero and so asks for the shortest digits that read back the same.
    pub rounds_floats: Option<i8>,
}

/// What a plan rests on of the locale that it was made in.
pub struct LocaleStamp {
    /// With no overrides, since those of a large catalog must not be kept for each plan.
    locale: Locale,
    assumptions: Assumptions,
}

impl LocaleStamp {
    /// For a plan that has just been made in `locale`. See [`SourceOverrides::assumptions`].
    pub fn of(locale: &Locale) -> LocaleStamp {
        let assumptions = locale.overrides.assumptions();
        LocaleStamp { locale: Locale { overrides: Arc::default(), ..locale.clone() }, assumptions }
    }

    /// Whether the plan's statement has the same meaning in `other`.
    pub fn fits(&self, other: &Locale) -> bool {
        let Locale { zone, collations, overrides: _, revoked, escapes_bytea, prepared_in, conventions } = &self.locale;
        (zone, collations, revoked) == (&other.zone, &other.collations, &other.revoked)
            && (escapes_bytea, prepared_in, conventions)
                == (&other.escapes_bytea, &other.prepared_in, &other.conventions)
            && other.overrides.bear_out(&self.assumptions)
    }
}

impl Locale {
    pub fn collation(&self, derivation: &Derivation) -> SqlResult<&Collation> {
        let collation = self.collations.get(derivation)?;
        self.overrides.check_collation(collation.definition()).map(|()| collation)
    }

    /// Before PostgreSQL 17, what we take for the infinite intervals are the least and the greatest finite ones.
    pub fn has_infinite_intervals(&self) -> bool {
        self.conventions.major_version >= 17 || !self.collations.is_from_source()
    }

    /// Refuses to compute with one of those two, or to give one.
    #[inline]
    pub fn check_interval(&self, value: &Value) -> SqlResult<()> {
        match value {
            Value::Interval(interval) if !interval.is_finite() && !self.has_infinite_intervals() => {
                Err(SqlError::unsupported("an infinite interval, or the least or the greatest, before PostgreSQL 17"))
            }
            _ => Ok(()),
        }
    }

    /// UTC, with text in the order of its bytes. Values travel between nodes in this one.
    pub fn c() -> &'static Locale {
        static C: LazyLock<Locale> = LazyLock::new(Locale::default);
        &C
    }
}
