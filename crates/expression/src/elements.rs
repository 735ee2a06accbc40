//! Runs an [`ElementQuery`] on the elements of all of a batch's rows at once.
//!
//! The elements are a batch of their own, in which each knows the row that owns it. Those of one row stay together.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, ListArray, UInt32Array, new_null_array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::interleave;
use arrow::datatypes::{DataType, Field};
use crossdock_batch::{Batch, Column, Entries, flatten_all, set_rows, take, take_values};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{BATCH_ROWS, ElementQuery, ElementResult, ElementStep, Expression, SortKey, schema_of};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use crate::kernels::Room;
use crate::{Projection, aggregate, stop, unshared_bytes};

/// What an element takes beside its values: its owner, and its place while elements are picked.
const ELEMENT_BYTES: usize = 8;

pub(crate) struct CompiledQuery {
    query: Arc<ElementQuery>,
    /// What each step reads, and then what the result does.
    inputs: Vec<Inputs>,
}

/// Some expressions, over only the columns that they read.
struct Inputs {
    read: Vec<usize>,
    projection: Projection,
}

struct Elements<'a> {
    columns: Vec<Column>,
    /// Ascending.
    owners: Vec<u32>,
    room: &'a Room,
}

impl CompiledQuery {
    pub fn new(query: &Arc<ElementQuery>, operands: &[Expression]) -> Result<Self> {
        let type_of = |(index, operand): (usize, &Expression)| match &operand.data_type {
            DataType::List(element) if index < query.lists => element.data_type().clone(),
            repeated => repeated.clone(),
        };
        let mut types = operands.iter().enumerate().map(type_of).collect_vec();
        let mut inputs = Vec::new();
        for step in &query.steps {
            let column = |index: usize| Expression::column(index, types[index].clone());
            inputs.push(Inputs::new(&match step {
                ElementStep::Number | ElementStep::Limit { .. } => Vec::new(),
                ElementStep::Compute(value) | ElementStep::Filter(value) => vec![value.clone()],
                ElementStep::Sort(keys) => keys.iter().map(|key| column(key.column)).collect(),
                ElementStep::Distinct(keys) => keys.iter().copied().map(column).collect(),
            })?);
            match step {
                ElementStep::Number => types.push(DataType::Int64),
                ElementStep::Compute(value) => types.push(value.data_type.clone()),
                _ => {}
            }
        }
        inputs.push(Inputs::new(&match &query.result {
            ElementResult::Aggregate(call) => aggregate::inputs(call, &types),
            &ElementResult::Only(column) | &ElementResult::List(column) => {
                vec![Expression::column(column, types[column].clone())]
            }
            ElementResult::Fold(next) => vec![next.clone()],
        })?);
        Ok(Self { query: query.clone(), inputs })
    }

    pub fn run(&self, operands: &[Column], rows: usize, room: &Room) -> Result<Column> {
        let scratch = room.for_scratch();
        let (lists, repeated) = operands.split_at(self.query.lists);
        let encoded = lists.iter().filter(|list| !matches!(list, Column::Flat(_)));
        scratch.take(encoded.map(Column::flat_bytes).sum(), "unnest")?;
        let arrays = flatten_all(lists)?;
        let arrays = arrays.iter().map(|lists| lists.as_list::<i32>()).collect_vec();
        let result = match &self.query.result {
            ElementResult::Aggregate(call) => {
                let (elements, inputs) =
                    self.run_steps(Elements::unnest(&arrays, None, repeated, &scratch)?)?;
                aggregate::of_runs(call, inputs, &elements.owners, rows, &scratch)?
            }
            ElementResult::Only(_) => {
                let (elements, inputs) =
                    self.run_steps(Elements::unnest(&arrays, None, repeated, &scratch)?)?;
                elements.only(&inputs[0], rows)?
            }
            ElementResult::List(_) => {
                let nulls =
                    arrays.iter().fold(None, |nulls, lists| NullBuffer::union(nulls.as_ref(), lists.nulls()));
                let elements = Elements::unnest(&arrays, nulls.as_ref(), repeated, &scratch)?;
                let (elements, inputs) = self.run_steps(elements)?;
                elements.lists(&inputs[0], rows, nulls)?
            }
            ElementResult::Fold(_) => fold(arrays[0], repeated, &self.inputs[0], &scratch)?,
        };
        if !result.data_type().is_primitive() {
            let given_bytes: usize = lists.iter().map(Column::flat_bytes).sum();
            room.take(unshared_bytes(&result).saturating_sub(given_bytes), "a subquery")?;
        }
        Ok(Column::Flat(result))
    }

    /// Gives the elements that are left, and what the result reads of them.
    fn run_steps<'a>(&self, mut elements: Elements<'a>) -> Result<(Elements<'a>, Vec<Column>)> {
        for (step, inputs) in self.query.steps.iter().zip(&self.inputs) {
            elements.apply(step, elements.evaluate(inputs)?)?;
        }
        let inputs = elements.evaluate(&self.inputs[self.query.steps.len()])?;
        Ok((elements, inputs))
    }
}

/// Takes the first elements of all rows in one batch, then the second ones, and so on. `columns` begins with the states.
fn fold(lists: &ListArray, columns: &[Column], next: &Inputs, room: &Room) -> Result<ArrayRef> {
    let mut owners = (0..lists.len() as u32).filter(|&row| lists.is_valid(row as usize)).collect_vec();
    let mut columns = columns.iter().map(|column| repeat(column, &owners)).collect::<Result<Vec<_>>>()?;
    let mut last_states = vec![new_null_array(columns[0].data_type(), 1)];
    let mut places = vec![(0, 0); lists.len()];
    for position in 0.. {
        let has_ended = |place: &u32| span(lists, owners[*place as usize] as usize).len() == position;
        let (ended, going): (Vec<_>, Vec<_>) = (0..owners.len() as u32).partition(has_ended);
        if !ended.is_empty() {
            for (index, &place) in ended.iter().enumerate() {
                places[owners[place as usize] as usize] = (last_states.len(), index);
            }
            let states = columns[0].take(&ended)?;
            room.take(states.flat_bytes(), "reduce")?;
            last_states.push(states.flatten()?);
            columns = columns.iter().map(|column| column.take(&going)).collect::<Result<_>>()?;
            owners = take_values(&owners, &going);
        }
        if owners.is_empty() {
            break;
        }
        let indices = owners.iter().map(|&row| span(lists, row as usize).start + position as u32);
        columns.insert(0, take(lists.values(), &UInt32Array::from_iter_values(indices))?.into());
        let scratch = room.for_scratch();
        let elements = Elements { columns, owners, room: &scratch };
        let states = elements.evaluate(next)?.swap_remove(0);
        Elements { columns, owners, .. } = elements;
        columns.splice(..2, [states]);
    }
    Ok(interleave(&last_states.iter().map(AsRef::as_ref).collect_vec(), &places)?)
}

/// A nested value is copied only for the few elements at a time that an expression is given.
fn repeat(column: &Column, owners: &[u32]) -> Result<Column> {
    match column {
        Column::Flat(array) if array.data_type().is_nested() => {
            Ok(Column::dictionary(Entries::new(column.clone()), owners.to_vec().into(), None))
        }
        _ => column.take(owners),
    }
}

impl Inputs {
    fn new(values: &[Expression]) -> Result<Self> {
        let read = values.iter().flat_map(Expression::columns).sorted().dedup().collect_vec();
        let moved =
            |value: &Expression| value.with_columns_moved(&|old| read.partition_point(|&other| other < old));
        Ok(Self { projection: Projection::new(&values.iter().map(moved).collect_vec())?, read })
    }
}

fn span(lists: &ListArray, row: usize) -> Range<u32> {
    let offsets = lists.value_offsets();
    if lists.is_valid(row) { offsets[row] as u32..offsets[row + 1] as u32 } else { 0..0 }
}

impl<'a> Elements<'a> {
    /// A list that is shorter than another of its row is padded with nulls. The rows in `skipped` get no elements.
    fn unnest(
        lists: &[&ListArray],
        skipped: Option<&NullBuffer>,
        repeated: &[Column],
        room: &'a Room,
    ) -> Result<Self> {
        let rows = lists[0].len();
        let mut lengths = vec![0; rows];
        for lists in lists {
            lengths
                .iter_mut()
                .enumerate()
                .for_each(|(row, length)| *length = span(lists, row).len().max(*length));
        }
        if let Some(skipped) = skipped {
            (!skipped.inner()).set_indices().for_each(|row| lengths[row] = 0);
        }
        let count: usize = lengths.iter().sum();
        room.take(
            count * (ELEMENT_BYTES + size_of::<u128>() * (lists.len() - 1 + repeated.len())),
            "unnest",
        )?;
        let owners = owners_of(&lengths, count);
        let unnested = |lists: &&ListArray| {
            let (first, end) = (lists.offsets()[0] as usize, lists.offsets()[rows] as usize);
            if end - first == count && (0..rows).all(|row| span(lists, row).len() == lengths[row]) {
                return Ok(lists.values().slice(first, count).into());
            }
            let padded =
                |row| span(lists, row).map(Some).pad_using(lengths[row], |_| None).take(lengths[row]);
            Ok(take(lists.values(), &(0..rows).flat_map(padded).collect::<UInt32Array>())?.into())
        };
        let repeated = repeated.iter().map(|column| repeat(column, &owners));
        let columns = lists.iter().map(unnested).chain(repeated).collect::<Result<_>>()?;
        Ok(Self { columns, owners, room })
    }

    /// The elements of each row that has any.
    fn runs(&self) -> impl Iterator<Item = Range<u32>> {
        let mut end = 0;
        self.owners.chunk_by(u32::eq).map(move |run| {
            end += run.len() as u32;
            end - run.len() as u32..end
        })
    }

    fn apply(&mut self, step: &ElementStep, mut inputs: Vec<Column>) -> Result<()> {
        let types = || inputs.iter().map(|input| input.data_type().clone()).collect_vec();
        let picked = match step {
            ElementStep::Number => {
                self.room.take(self.owners.len() * size_of::<i64>(), "unnest")?;
                let numbers = self.runs().flat_map(|run| 1..run.len() as i64 + 1).collect_vec();
                self.columns.push(Column::Flat(Arc::new(Int64Array::from(numbers))));
                return Ok(());
            }
            ElementStep::Compute(_) => {
                self.columns.append(&mut inputs);
                return Ok(());
            }
            ElementStep::Filter(_) => set_rows(&inputs[0].rows_that_are(true)?),
            ElementStep::Sort(keys) => {
                let keys =
                    keys.iter().enumerate().map(|(column, key)| SortKey { column, ..*key }).collect_vec();
                self.sorted(&KeyEncoder::sorting(&keys, &types())?, &inputs, false)?
            }
            ElementStep::Distinct(_) => self.sorted(&KeyEncoder::equality(&types())?, &inputs, true)?,
            &ElementStep::Limit { skip, fetch } => {
                let fetch = fetch.map_or(usize::MAX, |fetch| fetch as usize);
                self.runs().flat_map(|run| run.skip(skip as usize).take(fetch)).collect()
            }
        };
        self.columns = self.columns.iter().map(|column| column.take(&picked)).collect::<Result<_>>()?;
        self.owners = take_values(&self.owners, &picked);
        Ok(())
    }

    /// Each row's elements in the order of their keys, or else the first with each key, in the order that they had.
    fn sorted(&self, encoder: &KeyEncoder, keys: &[Column], only_distinct: bool) -> Result<Vec<u32>> {
        self.room.take(2 * keys.iter().map(Column::flat_bytes).sum::<usize>(), "a sort")?;
        let keys = encoder.encode(&flatten_all(keys)?)?;
        let key = |element: u32| keys.row(element as usize);
        let mut picked = Vec::with_capacity(self.owners.len());
        let mut own = Vec::new();
        for run in self.runs() {
            own.extend(run);
            stop::sort_by(&mut own, |&left, &right| key(left).cmp(&key(right)));
            if only_distinct {
                own.dedup_by_key(|element| key(*element));
                own.sort_unstable();
            }
            picked.append(&mut own);
        }
        stop::check().map(|()| picked)
    }

    /// Works on few enough elements at a time that what they share fits the room once it is copied for each.
    fn evaluate(&self, inputs: &Inputs) -> Result<Vec<Column>> {
        let columns = inputs.read.iter().map(|&column| self.columns[column].clone()).collect_vec();
        let schema = schema_of(columns.iter().map(|column| column.data_type().clone()));
        let all = Batch::new(&schema, columns, self.owners.len());
        let mut parts = Vec::new();
        let mut done = 0;
        let mut most = 8 * BATCH_ROWS;
        while done < all.rows() || parts.is_empty() {
            stop::check()?;
            let slice = all.slice(done, most.min(all.rows() - done));
            let shared = slice.stored_columns().iter().filter(|column| !matches!(column, Column::Flat(_)));
            let fits = self.room.for_scratch().take(shared.map(Column::flat_bytes).sum(), "a subquery");
            match fits.and_then(|()| inputs.projection.evaluate(&slice, self.room.limit_bytes())) {
                Err(error) if error.kind == ErrorKind::OutOfMemory && slice.rows() > 1 => {
                    most = slice.rows() / 2
                }
                outcome => {
                    let part = outcome?;
                    self.room.take(part.iter().map(Column::flat_bytes).sum(), "a subquery")?;
                    parts.push(part);
                    done += slice.rows();
                }
            }
        }
        if parts.len() == 1 {
            return Ok(parts.remove(0));
        }
        let whole =
            |index: usize| Column::concat(&parts.iter().map(|part| part[index].clone()).collect_vec());
        (0..parts[0].len()).map(whole).collect()
    }

    fn lists(&self, values: &Column, rows: usize, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let mut lengths = vec![0; rows];
        self.owners.iter().for_each(|&owner| lengths[owner as usize] += 1);
        let offsets = OffsetBuffer::try_from_lengths(lengths)
            .map_err(|_| ErrorKind::OutOfMemory.with("arrays are too long"))?;
        let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        Ok(Arc::new(ListArray::try_new(field, offsets, values.flatten()?, nulls)?))
    }

    fn only(&self, values: &Column, rows: usize) -> Result<ArrayRef> {
        let mut picked = vec![None; rows];
        for (element, &owner) in (0..).zip(&self.owners) {
            if picked[owner as usize].replace(element).is_some() {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(ErrorKind::Cardinality.with(message));
            }
        }
        Ok(take(&values.flatten()?, &UInt32Array::from(picked))?)
    }
}

/// Repeats each row's number by its length, `count` times in all. A loop for each row would be mispredicted.
fn owners_of(lengths: &[usize], count: usize) -> Vec<u32> {
    let mut owners = vec![0; count + 1];
    let mut end = 0;
    for length in lengths {
        end += length;
        owners[end] += 1;
    }
    owners.pop();
    let mut ended = 0;
    for owner in &mut owners {
        ended += *owner;
        *owner = ended;
    }
    owners
}
