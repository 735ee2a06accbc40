//! Every function that a plan may name. The binder and the workers share this one registry.

mod aggregates;
mod builtin;
mod calendar;
mod call;
mod date_format;
mod fields;
mod growth;
mod math;
mod number_format;
mod strings;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

pub(crate) use call::Call;
use datafusion_expr::{AggregateUDF, ScalarUDF, WindowUDF};

/// These work only inside DataFusion's own optimiser or scans.
const UNWANTED: [&str; 10] = [
    "arrow_cast",
    "arrow_try_cast",
    "cast_to_type",
    "try_cast_to_type",
    "nvl2",
    "input_file_name",
    "file_row_index",
    "arrow_field",
    "arrow_metadata",
    "with_metadata",
];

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
        let library = library.chain(datafusion_functions_nested::all_default_nested_functions());
        let ours = [calendar::all(), date_format::all(), fields::all(), math::all(), strings::all()];
        for function in library
            .filter(|function| !UNWANTED.contains(&function.name()))
            .chain(ours.into_iter().flatten().map(Arc::new))
        {
            register(&mut all.scalar, function.name(), function.aliases(), &function);
        }
        let library = datafusion_functions_aggregate::all_default_aggregate_functions().into_iter();
        let library = library
            .filter(|function| !function.name().starts_with("approx_") && function.name() != "nth_value");
        for function in library.chain(aggregates::all().map(Arc::new)) {
            register(&mut all.aggregate, function.name(), function.aliases(), &function);
        }
        add_aliases(&mut all.scalar, &[("gen_random_uuid", "uuid"), ("array_upper", "array_length")]);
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
