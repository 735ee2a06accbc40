//! Every function that a plan may name. The binder and the workers share this one registry.

mod aggregates;
mod call;
mod growth;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

pub(crate) use call::Call;
use datafusion_expr::{AggregateUDF, ScalarUDF, WindowUDF};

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
        for function in library.chain(datafusion_functions_nested::all_default_nested_functions()) {
            register(&mut all.scalar, function.name(), function.aliases(), &function);
        }
        let library = datafusion_functions_aggregate::all_default_aggregate_functions().into_iter();
        for function in library.chain(aggregates::all().map(Arc::new)) {
            register(&mut all.aggregate, function.name(), function.aliases(), &function);
        }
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
