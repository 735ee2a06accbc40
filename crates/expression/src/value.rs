//! The operand of a kernel: a column, or one constant that stands for every row.

use arrow::array::{Array, ArrayRef, AsArray, Datum, PrimitiveArray, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowPrimitiveType, DataType};
use crossdock_batch::Column;
use crossdock_protocol::{ErrorKind, Result};

/// An empty string with a real address. `""` has none, and `memcmp` takes 200 ns to read nothing there.
pub(crate) const NOTHING: &str = " ".split_at(0).0;

#[derive(Clone)]
pub(crate) struct Value {
    /// One row long if `constant`.
    pub array: ArrayRef,
    pub constant: bool,
}

impl Datum for Value {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.constant)
    }
}

impl Value {
    /// Flattens every encoding but a constant.
    pub fn of(column: &Column) -> Result<Self> {
        match column {
            Column::Constant(constant) => Ok(Self::constant(constant.value().clone())),
            other => other.flatten().map(Self::column),
        }
    }

    pub fn column(array: ArrayRef) -> Self {
        Self { array, constant: false }
    }

    pub fn constant(array: ArrayRef) -> Self {
        Self { array, constant: true }
    }

    pub fn null(data_type: &DataType) -> Self {
        Self::constant(new_null_array(data_type, 1))
    }

    pub fn data_type(&self) -> &DataType {
        self.array.data_type()
    }

    pub fn is_null_constant(&self) -> bool {
        self.constant && self.array.logical_null_count() > 0
    }

    /// The index in `array` that holds `row`.
    #[inline]
    pub fn index(&self, row: usize) -> usize {
        if self.constant { 0 } else { row }
    }

    pub fn map(&self, kernel: impl FnOnce(&ArrayRef) -> Result<ArrayRef>) -> Result<Self> {
        Ok(Self { array: kernel(&self.array)?, constant: self.constant })
    }

    pub fn into_column(self, rows: usize) -> Column {
        if self.constant { Column::constant(self.array, rows) } else { Column::Flat(self.array) }
    }

    pub fn into_array(self, rows: usize) -> Result<ArrayRef> {
        self.into_column(rows).flatten()
    }

    pub fn nulls(&self, rows: usize) -> Option<NullBuffer> {
        match self.constant {
            true => self.is_null_constant().then(|| NullBuffer::new_null(rows)),
            false => self.array.logical_nulls().filter(|nulls| nulls.null_count() > 0),
        }
    }

    pub fn valid(&self, rows: usize) -> BooleanBuffer {
        self.nulls(rows).map_or_else(|| BooleanBuffer::new_set(rows), NullBuffer::into_inner)
    }

    /// The rows in which this boolean is `wanted`, and so not null.
    pub fn rows_that_are(&self, wanted: bool, rows: usize) -> Result<BooleanBuffer> {
        self.clone().into_column(rows).rows_that_are(wanted)
    }

    pub fn values<T: ArrowPrimitiveType>(&self) -> Result<&[T::Native]> {
        let found = self.array.as_primitive_opt::<T>().map(|array| array.values().as_ref());
        found.ok_or_else(|| {
            ErrorKind::Internal.with(format!("expected {}, found {}", T::DATA_TYPE, self.data_type()))
        })
    }
}

/// The rows that are not null.
pub(crate) fn valid_rows(column: &Column) -> BooleanBuffer {
    column.nulls().map_or_else(|| BooleanBuffer::new_set(column.len()), NullBuffer::into_inner)
}

/// The two operands of a kernel that is null wherever either is. Neither is a null constant.
#[derive(Clone, Copy)]
pub(crate) struct Pair<'a> {
    pub left: &'a Value,
    pub right: &'a Value,
}

impl Pair<'_> {
    /// One if both are constants.
    pub fn rows(self) -> usize {
        if self.left.constant { self.right.array.len() } else { self.left.array.len() }
    }

    pub fn nulls(self) -> Option<NullBuffer> {
        NullBuffer::union(self.left.nulls(self.rows()).as_ref(), self.right.nulls(self.rows()).as_ref())
    }

    /// Runs over null rows too, whatever they hold, which lets the loop be vectorised.
    #[inline]
    pub fn map_all<T: ArrowPrimitiveType>(
        self,
        kernel: impl Fn(T::Native, T::Native) -> T::Native,
    ) -> Result<PrimitiveArray<T>> {
        let (left, right) = (self.left.values::<T>()?, self.right.values::<T>()?);
        let values: Vec<_> = match (self.left.constant, self.right.constant, left, right) {
            (true, false, &[left], _) => right.iter().map(move |&right| kernel(left, right)).collect(),
            (false, true, _, &[right]) => left.iter().map(move |&left| kernel(left, right)).collect(),
            _ => left.iter().zip(right).map(move |(&left, &right)| kernel(left, right)).collect(),
        };
        Ok(PrimitiveArray::new(values.into(), self.nulls()))
    }

    pub fn try_map<L: ArrowPrimitiveType, R: ArrowPrimitiveType, T: ArrowPrimitiveType>(
        self,
        kernel: impl Fn(L::Native, R::Native) -> Result<T::Native>,
    ) -> Result<PrimitiveArray<T>> {
        let (left, right, nulls) = (self.left.values::<L>()?, self.right.values::<R>()?, self.nulls());
        let mut values = vec![T::Native::default(); self.rows()];
        for (row, value) in values.iter_mut().enumerate() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                *value = kernel(left[self.left.index(row)], right[self.right.index(row)])?;
            }
        }
        Ok(PrimitiveArray::new(values.into(), nulls))
    }
}
