//! The type of a `numeric` whose scale varies from value to value, as that of a quotient does.
//!
//! Only expressions have this type. Tables, exports and Arrow clients need one scale for a whole column, so the
//! type also says which scale that is, and whether a value may be rounded to it.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field};
use serde::{Deserialize, Serialize};

use crate::{Extension, PLAIN_SCALE};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Numeric {
    /// The scale that the values get where a column can have only one.
    pub scale: i8,
    pub exactness: Exactness,
}

/// What happens to a value that has more places than its column. An operation inherits the greatest of its operands'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Exactness {
    /// Somebody gave all its digits, so to lose one is an error.
    Exact,
    /// It comes from a plain `numeric` column. It is exact.
    Stored,
    /// It is a product of such a value, and may have more places than its type. To store it with fewer is an error,
    /// but an Arrow client gets it rounded.
    Product,
    /// It is a sum with such a product. Its terms may cancel, so an Arrow client gets it rounded even to zero,
    /// unless a term is too small by itself.
    SumOfProducts,
    /// It is rounded, unless that would leave too few digits.
    Inexact,
    /// It is a sum of inexact terms. They may cancel and leave only rounding errors, so it is rounded even to zero.
    Residual,
    /// Some rows are inexact, and others have given digits that the column of the inexact ones would lose.
    /// It is rounded only to its own type's scale.
    Mixed,
    /// It comes from a variance, whose squares span more digits than any one scale holds. Its column is a double.
    Floating,
}

const LABELS: [(Exactness, &str); 8] = [
    (Exactness::Exact, "exact"),
    (Exactness::Stored, "stored"),
    (Exactness::Product, "product"),
    (Exactness::SumOfProducts, "products"),
    (Exactness::Inexact, "inexact"),
    (Exactness::Residual, "residual"),
    (Exactness::Mixed, "mixed"),
    (Exactness::Floating, "floating"),
];

impl Numeric {
    pub const EXACT: Self = Self::new(PLAIN_SCALE, Exactness::Exact);
    pub const INEXACT: Self = Self::new(PLAIN_SCALE, Exactness::Inexact);

    pub const fn new(scale: i8, exactness: Exactness) -> Self {
        Self { scale, exactness }
    }

    pub fn of(data_type: &DataType) -> Option<Self> {
        if let Extension::Numeric(numeric) = Extension::of(data_type)? { Some(numeric) } else { None }
    }

    /// The type that an integer, a decimal or a `numeric` has as an operand.
    pub fn of_operand(data_type: &DataType) -> Self {
        match *data_type {
            DataType::Decimal128(_, scale) => Self::new(scale, Exactness::Exact),
            _ => Self::of(data_type).unwrap_or(Self::new(0, Exactness::Exact)),
        }
    }

    /// The type that inherits from both.
    pub fn merged(self, other: Self) -> Self {
        Self::new(self.scale.max(other.scale), self.exactness.max(other.exactness))
    }

    /// The type of a sum, a difference or a remainder.
    pub fn plus(self, other: Self) -> Self {
        let sum = self.merged(other);
        match sum.exactness {
            Exactness::Product => Self::new(sum.scale, Exactness::SumOfProducts),
            Exactness::Inexact => Self::new(sum.scale, Exactness::Residual),
            _ => sum,
        }
    }

    /// The type of a quotient, an average, a power or a logarithm of such operands.
    pub fn inexact<'a>(operands: impl IntoIterator<Item = &'a DataType>) -> Self {
        let all = operands.into_iter().map(Self::of_operand).fold(Self::INEXACT, Self::merged);
        if all.exactness == Exactness::Mixed { Self::new(all.scale, Exactness::Inexact) } else { all }
    }

    pub fn data_type(self) -> DataType {
        Extension::Numeric(self).data_type()
    }

    pub fn fixed_type(self) -> DataType {
        match self.exactness {
            Exactness::Floating => DataType::Float64,
            _ => DataType::Decimal128(DECIMAL128_MAX_PRECISION, self.scale),
        }
    }

    pub(crate) fn label(self) -> String {
        format!("numeric {} {}", LABELS[self.exactness as usize].1, self.scale)
    }

    pub(crate) fn labelled(label: &str) -> Option<Self> {
        let (exactness, scale) = label.strip_prefix("numeric ")?.split_once(' ')?;
        let (exactness, _) = LABELS.into_iter().find(|(_, label)| *label == exactness)?;
        Some(Self::new(scale.parse().ok().filter(|scale| (0..=38).contains(scale))?, exactness))
    }
}

/// Whether SQL calls the type `numeric`, be its scale fixed or not.
pub fn is_decimal_or_numeric(data_type: &DataType) -> bool {
    data_type.is_decimal() || Numeric::of(data_type).is_some()
}

pub fn is_number(data_type: &DataType) -> bool {
    data_type.is_numeric() || Numeric::of(data_type).is_some()
}

/// The same type, with the [`Numeric::fixed_type`] of each [`Numeric`] in it.
pub fn with_fixed_scales(data_type: &DataType) -> DataType {
    with_parts_replaced(data_type, &|part| Numeric::of(part).map(Numeric::fixed_type))
}

/// The same type, but for those of its parts for which `replacement` gives another.
pub fn with_parts_replaced(
    data_type: &DataType,
    replacement: &dyn Fn(&DataType) -> Option<DataType>,
) -> DataType {
    let replaced = |field: &Arc<Field>| {
        Arc::new(Field::clone(field).with_data_type(with_parts_replaced(field.data_type(), replacement)))
    };
    replacement(data_type).unwrap_or_else(|| match data_type {
        DataType::Struct(members) => DataType::Struct(members.iter().map(replaced).collect()),
        DataType::List(element) => DataType::List(replaced(element)),
        DataType::Map(entries, sorted) => DataType::Map(replaced(entries), *sorted),
        _ => data_type.clone(),
    })
}
