//! One check for each promise, and five for what goes without saying.
//!
//! | Check | Holds that |
//! |---|---|
//! | [`atomicity`] | 1. only committed changes are shown, and each transaction whole or not at all |
//! | [`prefix`] | 2. what is shown is the state after some prefix of the commits |
//! | [`durability`], [`delivery`], [`convergence`] | 3. an acknowledged commit is kept, and reaches every replica exactly once |
//! | [`freshness`] | 4. when healthy it does so promptly, whatever else is open |
//! | [`budgets`] | 5. memory and disk stay within bounds |
//! | [`monotonic`] | 6. no node goes back in time |
//! | [`halts`] | no node halts, panics or fails a query, unless its disk has failed |
//! | [`indexes`] | an index gives the rows that a scan does |
//! | [`marks`] | a scan in any order gives the rows that one in key order does |
//! | [`refetch`] | no node throws away what it could have gone on from |
//! | [`elections`] | no term has two leaders, and a healthy group keeps its leader |
//! | [`preference`] | once all is calm, each replica follows the upstream that it prefers |

pub mod atomicity;
pub mod budgets;
pub mod convergence;
pub mod delivery;
pub mod durability;
pub mod elections;
pub mod freshness;
pub mod halts;
pub mod indexes;
pub mod marks;
pub mod monotonic;
pub mod preference;
pub mod prefix;
pub mod refetch;

use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub check: &'static str,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.check, self.detail)
    }
}

pub type Verdict<T = ()> = Result<T, Violation>;

/// A violation of the check whose file this is used in.
macro_rules! violation {
    ($($detail:tt)*) => {
        $crate::Violation { check: module_path!().rsplit("::").next().unwrap_or_default(), detail: format!($($detail)*) }
    };
}

macro_rules! ensure {
    ($holds:expr, $($detail:tt)*) => {
        if !$holds {
            return Err($crate::checks::violation!($($detail)*));
        }
    };
}

use {ensure, violation};
