//! The functions and aggregates that plans call, where DataFusion has none with PostgreSQL's meaning.
//!
//! ```text
//! operation    any scalar expression            comparable     what values are compared by
//! same         IS NOT DISTINCT FROM             ordinal        a float as an integer, and back
//! only         the one row of a subquery        numbered_copy  a key of grouping sets that repeats
//! exact        sum, min and max of numerics     sliding        any aggregate over a moving frame
//! floats       sum, avg and variance of floats  in_order       any aggregate with an ORDER BY
//! extreme      min and max where ties matter    bound          a numeric compared with a constant
//! collect      a group's values as an array     rows_of        an array as a list to unnest
//! pairs        correlation and regression       whole_row      a row as one value, and back
//! percentile   percentiles and the mode         any_value      what a group shows of a key
//! gathered     keeps all of each group's rows   one_group      a grouped accumulator, with no GROUP BY
//! first_row    the filter behind DISTINCT       collated_extreme  min and max of text
//! key_order    the value and the order behind a sort key
//! pinned       a condition that must stay in its join
//! fence        a filter that no condition which can fail moves past
//! alike        one of two equal values, if it does not matter which
//! deferred     a subquery that fails only if it is asked for
//! attempt      any failure, as a value
//! ```

pub mod alike;
pub mod any_value;
pub mod attempt;
pub mod bound;
pub mod collated_extreme;
pub mod collect;
pub mod comparable;
pub mod deferred;
pub mod exact;
pub mod extreme;
pub mod fence;
pub mod first_row;
pub mod floats;
pub mod gathered;
pub mod in_order;
pub mod key_order;
pub mod numbered_copy;
pub mod one_group;
pub mod only;
pub mod operation;
pub mod ordinal;
pub mod pairs;
pub mod per_row;
pub mod percentile;
pub mod pinned;
pub mod rows_of;
pub mod same;
pub mod sliding;
pub mod whole_row;
