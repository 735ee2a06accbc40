//! The functions whose kernels are DataFusion's, under signatures of our own.
//!
//! These give PostgreSQL's answers, or are harmless ones that it lacks. Many of the library's others
//! share a name with one of PostgreSQL's and mean something else.

use arrow::datatypes::DataType::{self, BinaryView, Boolean, Float64, Int32, Int64, Utf8View};

use super::signature::Parameter::{self, Bytes, Float, Integer, Text};
use super::signature::{Function, Returns, builtin, declared};

/// The functions' names, their overloads, and their result.
const SIGNATURES: &[(&str, &[&[Parameter]], DataType)] = &[
    ("atan cbrt cosh sinh tanh", &[&[Float]], Float64),
    ("atan2", &[&[Float, Float]], Float64),
    ("pi", &[&[]], Float64),
    ("isnan", &[&[Float]], Boolean),
    ("gcd lcm", &[&[Integer, Integer]], Int64),
    ("ascii", &[&[Text]], Int32),
    ("btrim ltrim rtrim", &[&[Text], &[Text, Text]], Utf8View),
    ("contains ends_with starts_with", &[&[Text, Text]], Boolean),
    ("reverse", &[&[Text]], Utf8View),
    ("left repeat right", &[&[Text, Integer]], Utf8View),
    ("levenshtein", &[&[Text, Text]], Int32),
    ("md5", &[&[Text], &[Bytes]], Utf8View),
    ("sha224 sha256 sha384 sha512", &[&[Text], &[Bytes]], BinaryView),
    ("overlay", &[&[Text, Text, Integer], &[Text, Text, Integer, Integer]], Utf8View),
    ("replace translate", &[&[Text, Text, Text]], Utf8View),
];

pub(super) fn all() -> Vec<Function> {
    let library = datafusion_functions::all_default_functions();
    let mut functions = Vec::new();
    for (names, overloads, result) in SIGNATURES {
        for name in names.split(' ') {
            let kernel = library.iter().find(|function| function.name() == name);
            let kernel = kernel.expect("the library has each function that is borrowed");
            let overloads = overloads.iter().map(|parameters| {
                declared(parameters, Returns::Always(result.clone())).computed_by(kernel.clone())
            });
            functions.push(builtin(name, overloads.collect::<Vec<_>>()));
        }
    }
    functions
}
