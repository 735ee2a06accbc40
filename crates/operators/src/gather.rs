//! Picks rows from all over a large body of them, as a join and a sort must.
//!
//! Such rows are rarely in the cache. Arrow's `take` and `interleave` wait for each in turn; here the
//! processor is told of each row a little ahead, so that many are on their way at once.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN,
    PrimitiveArray, RecordBatch, downcast_primitive,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::compute::interleave;
use arrow::datatypes::{BinaryViewType, ByteViewType, DataType, SchemaRef, StringViewType};
use crossdock_batch::{Column, Integers, Uuids, take_nulls, with_values};
use crossdock_keys::prefetch;
use crossdock_plan::batch_of;
use crossdock_protocol::Result;

/// How many steps ahead to ask for memory: about as many misses as a core can have outstanding.
pub(crate) const PREFETCH_DISTANCE: usize = 48;

/// Says which array a row is in, and where in it.
pub(crate) trait Place: Copy {
    fn locate(self) -> (usize, usize);
}

/// A row of the only array.
impl Place for u32 {
    #[inline(always)]
    fn locate(self) -> (usize, usize) {
        (0, self as usize)
    }
}

impl Place for (u32, u32) {
    #[inline(always)]
    fn locate(self) -> (usize, usize) {
        (self.0 as usize, self.1 as usize)
    }
}

/// Strings are shared with `batches`, of which there is at least one.
pub(crate) fn rows(
    schema: &SchemaRef,
    batches: &[RecordBatch],
    places: &[(u32, u32)],
) -> Result<RecordBatch> {
    let gathered =
        |index| column(&batches.iter().map(|batch| batch.column(index).as_ref()).collect::<Vec<_>>(), places);
    batch_of(schema, (0..schema.fields().len()).map(gathered).collect::<Result<_>>()?, places.len())
}

/// Does what [`Column::take`] does.
pub(crate) fn encoded(source: &Column, rows: &[u32]) -> Result<Column> {
    let integers = |source: &Integers| {
        let nulls = take_nulls(source.nulls(), rows);
        with_values!(source, |all| Integers::new(values(&[all], rows), nulls, source.bounds()))
    };
    Ok(match source {
        Column::Flat(array) => column(&[array], rows)?.into(),
        Column::Narrow(narrow) => Column::narrow(source.data_type().clone(), integers(narrow.integers())),
        Column::Templated(text) => Column::templated(text.template().clone(), integers(text.numbers())),
        Column::Uuids(uuids) => Column::Uuids(Uuids::new(
            uuids.ten(),
            values(&[&uuids.values()[..]], rows),
            take_nulls(uuids.nulls(), rows),
        )),
        Column::Constant(_) | Column::Dictionary(_) => source.take(rows)?,
    })
}

fn column(arrays: &[&dyn Array], places: &[impl Place]) -> Result<ArrayRef> {
    macro_rules! primitive {
        ($type:ty) => {
            primitives::<$type>(arrays, places)
        };
    }
    let data_type = arrays[0].data_type();
    Ok(downcast_primitive! {
        data_type => (primitive),
        DataType::Boolean => booleans(arrays, places),
        DataType::Utf8View => views::<StringViewType>(arrays, places),
        DataType::BinaryView => views::<BinaryViewType>(arrays, places),
        _ => interleave(arrays, &places.iter().map(|place| place.locate()).collect::<Vec<_>>())?,
    })
}

fn primitives<T: ArrowPrimitiveType>(arrays: &[&dyn Array], places: &[impl Place]) -> ArrayRef {
    let sources: Vec<&[T::Native]> =
        arrays.iter().map(|array| &**array.as_primitive::<T>().values()).collect();
    let gathered = PrimitiveArray::<T>::new(values(&sources, places).into(), nulls(arrays, places));
    Arc::new(gathered.with_data_type(arrays[0].data_type().clone()))
}

fn booleans(arrays: &[&dyn Array], places: &[impl Place]) -> ArrayRef {
    let sources: Vec<_> = arrays.iter().map(|array| array.as_boolean().values()).collect();
    Arc::new(BooleanArray::new(bits(&sources, places), nulls(arrays, places)))
}

fn bits(sources: &[&BooleanBuffer], places: &[impl Place]) -> BooleanBuffer {
    let sources: Vec<_> = sources.iter().map(|source| (source.values(), source.offset())).collect();
    let word = |places: &[_]| {
        places.iter().rev().fold(0, |word, place| {
            let (array, row) = Place::locate(*place);
            let (bytes, offset) = sources[array];
            word << 1 | u64::from(bytes[(offset + row) / 8] >> ((offset + row) % 8) & 1)
        })
    };
    BooleanBuffer::new(places.chunks(64).map(word).collect::<Vec<u64>>().into(), 0, places.len())
}

fn views<T: ByteViewType>(arrays: &[&dyn Array], places: &[impl Place]) -> ArrayRef {
    let sources: Vec<&[u128]> = arrays.iter().map(|array| &**array.as_byte_view::<T>().views()).collect();
    let mut views = values(&sources, places);
    let buffers = match arrays {
        [only] => only.as_byte_view::<T>().data_buffers().clone(),
        _ => renumber_buffers::<T>(arrays, places, &mut views),
    };
    // SAFETY: each view comes from a valid array, and still refers to the same bytes of the same buffer.
    Arc::new(unsafe {
        GenericByteViewArray::<T>::new_unchecked(views.into(), buffers, nulls(arrays, places))
    })
}

/// Lists the buffers of those arrays that a long string comes from, and points `views` into that list.
fn renumber_buffers<T: ByteViewType>(
    arrays: &[&dyn Array],
    places: &[impl Place],
    views: &mut [u128],
) -> Arc<[Buffer]> {
    let buffers_of = |array: usize| arrays[array].as_byte_view::<T>().data_buffers();
    let mut buffers = Vec::new();
    if (0..arrays.len()).any(|array| !buffers_of(array).is_empty()) {
        let mut first_buffers = vec![None; arrays.len()];
        for (view, place) in
            views.iter_mut().zip(places).filter(|(view, _)| **view as u32 > MAX_INLINE_VIEW_LEN)
        {
            let array = place.locate().0;
            let first = first_buffers[array].get_or_insert_with(|| {
                buffers.extend_from_slice(buffers_of(array));
                (buffers.len() - buffers_of(array).len()) as u32
            });
            *view += u128::from(*first) << 64;
        }
    }
    buffers.into()
}

fn values<T: Copy>(sources: &[&[T]], places: &[impl Place]) -> Vec<T> {
    match *sources {
        [only] => prefetched(places, |place| (only, place.locate().1)),
        _ => prefetched(places, |place| (sources[place.locate().0], place.locate().1)),
    }
}

/// The value at each place, where `find` says that it is.
#[inline(always)]
pub(crate) fn prefetched<'a, P: Copy, T: Copy + 'a>(
    places: &[P],
    find: impl Fn(P) -> (&'a [T], usize),
) -> Vec<T> {
    let ask = |&place: &P| {
        let (values, index) = find(place);
        prefetch(values, index);
    };
    let read = |&place: &P| {
        let (values, index) = find(place);
        values[index]
    };
    let (first, ahead) = places.split_at(PREFETCH_DISTANCE.min(places.len()));
    first.iter().for_each(ask);
    let mut gathered = Vec::with_capacity(places.len());
    gathered.extend(places.iter().zip(ahead).map(|(place, ahead)| {
        ask(ahead);
        read(place)
    }));
    gathered.extend(places[ahead.len()..].iter().map(read));
    gathered
}

fn nulls(arrays: &[&dyn Array], places: &[impl Place]) -> Option<NullBuffer> {
    if arrays.iter().all(|array| array.null_count() == 0) {
        return None;
    }
    if let Some(sources) = arrays.iter().map(|array| Some(array.nulls()?.inner())).collect::<Option<Vec<_>>>()
    {
        return Some(NullBuffer::new(bits(&sources, places)));
    }
    let sources: Vec<_> = arrays.iter().map(|array| array.nulls()).collect();
    let valid = BooleanBuffer::collect_bool(places.len(), |position| {
        let (array, row) = places[position].locate();
        sources[array].is_none_or(|nulls| nulls.is_valid(row))
    });
    Some(NullBuffer::new(valid))
}
