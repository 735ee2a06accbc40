//! Every function that a plan may name. The binder and the workers share this one registry.

mod aggregates;
mod arguments;
mod arrays;
mod automaton;
mod borrowed;
mod bytes;
mod calendar;
mod call;
mod conversions;
mod date_format;
mod date_reading;
mod dissection;
mod draws;
mod effort;
mod fields;
mod fractions;
mod greed;
mod growth;
mod internal;
mod json;
mod json_members;
mod matching;
mod math;
mod number_format;
mod numeric;
mod pattern;
pub(crate) mod piecewise;
mod powers;
mod series;
mod signature;
mod small_powers;
mod strings;
mod structs;
mod time_tz;
mod words;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

pub(crate) use call::Call;
pub use conversions::{
    AS_CHAR, AS_NAME, AS_OID, AS_VARCHAR, EXACT_CAST, FROM_STORED_NUMERIC, FROM_STORED_QUOTIENT,
    PART_WITH_SECOND_DIGITS, PART_WITHIN_LENGTH, QUOTIENT_CAST, TEXT_FILE_CAST, WITH_PADDING,
    WITH_SECOND_DIGITS, WITHIN_LIMIT, within, within_part,
};
pub use date_format::TO_CHAR_IN_FIXED_ZONE;
pub use draws::seed_draws;
pub use fractions::{NEAR_FRACTION, RANK_MARGIN};
pub(crate) use growth::measured_bytes;
pub use internal::{BLOOM_BITS, BLOOM_PLACE, BLOOM_WORD, EXACT_FORM, ORDER_BUCKET};
pub(crate) use json_members::{JSON_MEMBERS, JSON_MEMBERS_OF_TEXT, JSONB_MEMBERS_OF_TEXT, members_type};
pub(crate) use pattern::Pattern;
pub use series::{SERIES_PART, SERIES_PART_VALUES};
pub(crate) use strings::{in_case, to_lowercase};

pub use signature::{Function, Resolved};

/// Functions by their names and their aliases, in lower case.
pub struct Functions {
    pub scalar: HashMap<String, Arc<Function>>,
    pub aggregate: HashMap<String, Arc<Function>>,
    pub window: HashMap<String, Arc<Function>>,
}

pub fn functions() -> &'static Functions {
    static FUNCTIONS: LazyLock<Functions> = LazyLock::new(|| {
        let scalar = [
            arrays::all,
            borrowed::all,
            bytes::all,
            calendar::all,
            date_format::all,
            draws::all,
            fields::all,
            conversions::all,
            fractions::all,
            internal::all,
            json::all,
            json_members::all,
            matching::all,
            math::all,
            series::all,
            strings::all,
            structs::all,
            time_tz::all,
        ];
        Functions {
            scalar: by_name(scalar.into_iter().flat_map(|all| all())),
            aggregate: by_name(aggregates::aggregates()),
            window: by_name(aggregates::windows()),
        }
    });
    &FUNCTIONS
}

fn by_name(functions: impl Iterator<Item = Function>) -> HashMap<String, Arc<Function>> {
    let mut registry = HashMap::new();
    for function in functions.map(Arc::new) {
        for name in function.names.split(' ') {
            let earlier = registry.insert(name.to_owned(), function.clone());
            assert!(earlier.is_none(), "two functions are called {name}");
        }
    }
    registry
}
