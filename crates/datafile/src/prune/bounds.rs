//! What is known of one column's values in each of several containers.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, StringViewArray, make_comparator, new_null_array,
};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{SortOptions, nullif};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use crossdock_expression::cast;
use crossdock_keys::normalize;
use crossdock_plan::TableColumn;
use datafusion_common::ScalarValue;

use super::Outcomes;

/// `min` and `max` are inclusive, need not be values that occur, and are null where unknown.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub min: ArrayRef,
    pub max: ArrayRef,
    pub may_have_nulls: BooleanBuffer,
    /// Whether any row may be other than null.
    pub may_have_values: BooleanBuffer,
    /// Whether Crossdock has computed or checked all the above. Otherwise it is another program's word, and proves nothing.
    pub is_checked: BooleanBuffer,
}

impl Bounds {
    pub fn unknown(data_type: &DataType, count: usize) -> Self {
        Self { may_have_values: BooleanBuffer::new_set(count), ..Self::only_nulls(data_type, count) }
    }

    pub(crate) fn only_nulls(data_type: &DataType, count: usize) -> Self {
        Self::exactly(new_null_array(data_type, count))
    }

    /// Containers whose rows all have one value.
    pub fn exactly(values: ArrayRef) -> Self {
        let values = normalize(&values);
        let valid = values
            .logical_nulls()
            .map_or_else(|| BooleanBuffer::new_set(values.len()), |nulls| nulls.into_inner());
        let is_checked = BooleanBuffer::new_set(values.len());
        Self { min: values.clone(), max: values, may_have_nulls: !&valid, may_have_values: valid, is_checked }
    }

    /// Keeps what can be believed of bounds that were read from a file.
    pub fn believable(self, may_have_nans: &BooleanBuffer) -> Self {
        self.allowing_for_nans(may_have_nans).without_crossed()
    }

    /// Forgets all that is known of the `doubted` containers.
    pub fn forgetting(self, doubted: &BooleanBuffer) -> Self {
        Self {
            min: without(&self.min, doubted),
            max: without(&self.max, doubted),
            may_have_nulls: &self.may_have_nulls | doubted,
            may_have_values: &self.may_have_values | doubted,
            ..self
        }
    }

    /// Forgets what is only another program's word.
    pub fn only_checked(self) -> Self {
        let unchecked = !&self.is_checked;
        if unchecked.count_set_bits() == 0 { self } else { self.forgetting(&unchecked) }
    }

    /// These bounds for the containers where they are checked, and those of `other` for the rest.
    pub fn checked_or(&self, other: impl FnOnce() -> Self) -> Self {
        if self.is_checked.count_set_bits() == self.is_checked.len() {
            return self.clone();
        }
        let (other, is_own) = (other(), BooleanArray::from(self.is_checked.clone()));
        let flags = |own, others| &(&self.is_checked & own) | &(&!&self.is_checked & others);
        match (zip(&is_own, &self.min, &other.min), zip(&is_own, &self.max, &other.max)) {
            (Ok(min), Ok(max)) => Self {
                min,
                max,
                may_have_nulls: flags(&self.may_have_nulls, &other.may_have_nulls),
                may_have_values: flags(&self.may_have_values, &other.may_have_values),
                is_checked: &self.is_checked | &other.is_checked,
            },
            _ => other,
        }
    }

    /// Keeps what may rule rows out. See [`crossdock_plan::TableFiles::trusts_statistics`].
    pub fn for_skipping(self, trusts_statistics: bool) -> Self {
        if trusts_statistics { self } else { self.only_checked() }
    }

    /// A lower bound above the upper one shows damage, or a writer that sorts in another order.
    fn without_crossed(self) -> Self {
        let Ok(order) = make_comparator(&self.min, &self.max, SortOptions::default()) else { return self };
        let is_crossed = |at: usize| self.min.is_valid(at) && self.max.is_valid(at) && order(at, at).is_gt();
        let crossed = BooleanBuffer::collect_bool(self.min.len(), is_crossed);
        if crossed.count_set_bits() == 0 {
            return self;
        }
        Self { min: without(&self.min, &crossed), max: without(&self.max, &crossed), ..self }
    }

    /// Writers leave NaN out of their bounds, or let it spoil them. To us it is the greatest number.
    fn allowing_for_nans(self, may_have_nans: &BooleanBuffer) -> Self {
        let (Some(min_is_nan), Some(max_is_nan)) = (nans_among(&self.min), nans_among(&self.max)) else {
            return self;
        };
        let spoiled = min_is_nan.values() | max_is_nan.values();
        let max = without(&normalize(&self.max), &(&spoiled | may_have_nans));
        Self { min: without(&normalize(&self.min), &spoiled), max, ..self }
    }

    /// For a column whose type has been widened since the containers were written.
    pub fn widened_to(&self, data_type: &DataType) -> Self {
        if self.min.data_type() == data_type {
            return self.clone();
        }
        let convert = |values: &ArrayRef| {
            cast(values, data_type).unwrap_or_else(|_| new_null_array(data_type, values.len()))
        };
        Self { min: convert(&self.min), max: convert(&self.max), ..self.clone() }
    }

    /// Of the values that a scan gives for `column`, if these are the bounds of the stored ones.
    pub fn as_read(&self, column: &TableColumn) -> Self {
        let bounds = self.widened_to(&column.data_type);
        if !column.is_normalized_when_read() {
            return bounds;
        }
        let Some(least) = bounds.min.as_string_view_opt().filter(|_| column.drops_padding()) else {
            return Self::unknown(&column.data_type, self.min.len());
        };
        // Control characters sort before the space, so `a` and a space may be stored in a file whose least value is `a\t`.
        let least =
            least.iter().map(|text| Some(text?.split(|letter| letter < ' ').next()?.trim_end_matches(' ')));
        Self { min: Arc::new(least.collect::<StringViewArray>()), ..bounds }
    }

    /// The bounds of one of the containers.
    pub fn of_one(&self, container: usize) -> Self {
        Self {
            min: self.min.slice(container, 1),
            max: self.max.slice(container, 1),
            may_have_nulls: self.may_have_nulls.slice(container, 1),
            may_have_values: self.may_have_values.slice(container, 1),
            is_checked: self.is_checked.slice(container, 1),
        }
    }

    /// The bounds of one container that holds all of these.
    pub fn merged(&self) -> Self {
        let any = |flags: &BooleanBuffer| BooleanBuffer::collect_bool(1, |_| flags.count_set_bits() > 0);
        // An unknown bound sorts first, and so makes the merged one unknown.
        let extreme = |values: &ArrayRef, descending: bool| {
            let order =
                make_comparator(values, values, SortOptions { descending, nulls_first: true }).ok()?;
            Some(values.slice(self.may_have_values.set_indices().min_by(|&a, &b| order(a, b))?, 1))
        };
        let unknown = || new_null_array(self.min.data_type(), 1);
        Self {
            min: extreme(&self.min, false).unwrap_or_else(unknown),
            max: extreme(&self.max, true).unwrap_or_else(unknown),
            may_have_nulls: any(&self.may_have_nulls),
            may_have_values: any(&self.may_have_values),
            is_checked: !&any(&!&self.is_checked),
        }
    }

    /// The first container's lower bound, if it is known.
    pub fn least(&self) -> Option<ScalarValue> {
        first_of(&self.min)
    }

    pub fn greatest(&self) -> Option<ScalarValue> {
        first_of(&self.max)
    }

    /// Which containers may hold a value in `least..=greatest`.
    pub(crate) fn may_overlap(&self, least: &ScalarValue, greatest: &ScalarValue) -> BooleanBuffer {
        let count = self.min.len();
        let constant = |value: &ScalarValue| {
            value.to_array_of_size(count).ok().filter(|_| !value.is_null()).map(Self::exactly)
        };
        let overlap = || {
            let outside =
                Outcomes::less(self, &constant(least)?)?.or(Outcomes::less(&constant(greatest)?, self)?);
            Some(outside.may_be_false)
        };
        overlap().unwrap_or_else(|| BooleanBuffer::new_set(count))
    }

    pub fn memory_bytes(&self) -> usize {
        /// Arrow does not count the header of each buffer, and no buffer of flags is smaller than 64 bytes.
        const OVERHEAD_BYTES: usize = 896;
        OVERHEAD_BYTES
            + self.min.get_array_memory_size()
            + self.max.get_array_memory_size()
            + self.min.len() * 3 / 8
    }
}

/// Returns `None` unless the values are floats.
pub(crate) fn nans_among(values: &ArrayRef) -> Option<BooleanArray> {
    match values.data_type() {
        DataType::Float32 => {
            Some(BooleanArray::from_unary(values.as_primitive::<Float32Type>(), f32::is_nan))
        }
        DataType::Float64 => {
            Some(BooleanArray::from_unary(values.as_primitive::<Float64Type>(), f64::is_nan))
        }
        _ => None,
    }
}

/// Makes `values` unknown wherever `unknown` is set.
pub(super) fn without(values: &ArrayRef, unknown: &BooleanBuffer) -> ArrayRef {
    nullif(values, &BooleanArray::from(unknown.clone()))
        .unwrap_or_else(|_| Arc::new(new_null_array(values.data_type(), values.len())))
}

fn first_of(values: &ArrayRef) -> Option<ScalarValue> {
    (!values.is_empty() && values.is_valid(0)).then(|| ScalarValue::try_from_array(values, 0).ok())?
}
