//! Every function that a plan may name. The binder and the workers share this one registry.

mod aggregates;
mod arrays;
mod automaton;
mod builtin;
mod bytes;
mod calendar;
mod call;
mod date_format;
mod effort;
mod fields;
mod greed;
mod growth;
mod internal;
mod matching;
mod math;
mod number_format;
mod pattern;
mod series;
mod strings;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

pub(crate) use call::Call;
use datafusion_expr::{AggregateUDF, ScalarUDF, WindowUDF};
pub use internal::{BLOOM_BITS, BLOOM_PLACE, BLOOM_WORD, ORDER_BUCKET};
pub(crate) use pattern::Pattern;

/// The library's functions that give PostgreSQL's answers, and a few harmless ones that it lacks.
/// Many others share a name with one of PostgreSQL's and mean something else.
const BORROWED: &str = "ascii atan atan2 btrim cbrt chr coalesce contains cos cosh cot degrees ends_with gcd get_field \
    greatest initcap isnan lcm least left levenshtein lower ltrim md5 overlay pi radians random repeat replace \
    reverse right rtrim sha224 sha256 sha384 sha512 sin sinh split_part starts_with struct tan tanh \
    translate upper uuid";

/// An approximation would depend on how rows were divided, so the exact answer is given instead.
/// The binder makes `approx_distinct` count distinct values.
const AGGREGATE_ALIASES: [(&str, &str); 5] = [
    ("variance", "var"),
    ("every", "bool_and"),
    ("approx_distinct", "count"),
    ("approx_median", "median"),
    ("approx_percentile_cont", "percentile_cont"),
];

/// Functions by their names and their aliases, in lower case.
#[derive(Default)]
pub struct Functions {
    pub scalar: HashMap<String, Arc<ScalarUDF>>,
    pub aggregate: HashMap<String, Arc<AggregateUDF>>,
    pub window: HashMap<String, Arc<WindowUDF>>,
}

pub fn functions() -> &'static Functions {
    static FUNCTIONS: LazyLock<Functions> = LazyLock::new(|| {
        let mut all = Functions::default();
        let library = datafusion_functions::all_default_functions().into_iter();
        let ours = [
            arrays::all,
            bytes::all,
            calendar::all,
            date_format::all,
            fields::all,
            internal::all,
            matching::all,
            math::all,
            series::all,
            strings::all,
        ];
        for function in library
            .filter(|function| BORROWED.split(' ').any(|name| name == function.name()))
            .chain(ours.into_iter().flat_map(|all| all()).map(Arc::new))
        {
            register(&mut all.scalar, function.name(), function.aliases(), &function);
        }
        let library = datafusion_functions_aggregate::all_default_aggregate_functions().into_iter();
        let library = library
            .filter(|function| !function.name().starts_with("approx_") && function.name() != "nth_value");
        for function in library.chain(aggregates::all().map(Arc::new)) {
            register(&mut all.aggregate, function.name(), function.aliases(), &function);
        }
        add_aliases(&mut all.scalar, &[("gen_random_uuid", "uuid")]);
        add_aliases(&mut all.aggregate, &AGGREGATE_ALIASES);
        for function in datafusion_functions_window::all_default_window_functions() {
            register(&mut all.window, function.name(), function.aliases(), &function);
        }
        all
    });
    &FUNCTIONS
}

fn register<T>(registry: &mut HashMap<String, Arc<T>>, name: &str, aliases: &[String], function: &Arc<T>) {
    for name in aliases.iter().map(String::as_str).chain([name]) {
        registry.insert(name.to_owned(), function.clone());
    }
}

fn add_aliases<T>(registry: &mut HashMap<String, Arc<T>>, aliases: &[(&str, &str)]) {
    for (alias, name) in aliases {
        registry.extend(registry.get(*name).cloned().map(|function| (alias.to_string(), function)));
    }
}
