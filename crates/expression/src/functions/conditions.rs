//! Trino's conditional forms, and its names for some operators and functions of numbers.

use super::signature::{Function, restated};

pub(super) fn all() -> Vec<Function> {
    vec![
        restated("if").example(
            "if(1 > 2, 'late', 'on time')",
            "A `CASE`. The third argument is null if it is left out",
        ),
        restated("try")
            .example("try(1 / 0)", "Null where a value causes an error, as in a cast or an overflow"),
        restated("truncate").example("truncate(-12.78)", "`trunc`"),
        restated("bitwise_and")
            .example("bitwise_and(12, 10)", "Likewise `bitwise_or`, `bitwise_xor` and `bitwise_not`"),
        restated("is_nan").example("is_nan(float8 'NaN')", "Likewise `is_finite` and `is_infinite`"),
        restated("bitwise_or bitwise_xor bitwise_not is_finite is_infinite"),
    ]
}
