//! The order of arrays of several dimensions.
//!
//! They are lists of lists, which Arrow compares one inner list at a time. SQL compares all their elements first, and
//! then their shapes. So the key of such an array has two more inner lists at its front: one with all its elements,
//! and one with a null for each of its own inner lists. The key of `{{1},{3}}` is `{{1,3},{NULL,NULL},{1},{3}}`.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, UInt64Array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::take;
use arrow::datatypes::DataType;

use crate::normalize;

pub(crate) fn are_several(data_type: &DataType) -> bool {
    matches!(data_type, DataType::List(inner) if matches!(inner.data_type(), DataType::List(_)))
}

pub(crate) fn keys(arrays: &ListArray) -> ListArray {
    let mut levels = vec![arrays];
    while let Some(inner) = levels[levels.len() - 1].values().as_list_opt() {
        levels.push(inner);
    }
    let mut keys = Keys { levels: levels.iter().map(|_| Level::default()).collect(), elements: Vec::new() };
    (0..arrays.len()).for_each(|row| keys.add_key(&levels, 0, row));

    let elements = take(levels[levels.len() - 1].values(), &UInt64Array::from(keys.elements), None);
    let elements = normalize(&elements.expect("each index is that of an element"));
    let nest = |values: ArrayRef, (level, original): (Level, &ListArray)| {
        let field = original.clone().into_parts().0;
        let nulls = NullBuffer::from(level.are_valid);
        Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(level.lengths), values, Some(nulls))) as _
    };
    keys.levels.into_iter().zip(levels).rev().fold(elements, nest).as_list().clone()
}

struct Keys {
    /// The outermost comes first.
    levels: Vec<Level>,
    /// Indices among the arrays' own elements.
    elements: Vec<Option<u64>>,
}

#[derive(Default)]
struct Level {
    lengths: Vec<usize>,
    are_valid: Vec<bool>,
}

impl Keys {
    fn add_key(&mut self, lists: &[&ListArray], depth: usize, index: usize) {
        let (members, is_valid) = (members(lists[depth], index), lists[depth].is_valid(index));
        if depth + 1 == lists.len() || !is_valid {
            self.add_list(depth, members.len(), is_valid);
            return self.elements.extend(members.map(|element| Some(element as u64)));
        }
        self.add_list(depth, 2 + members.len(), true);
        self.add_flat(depth + 1, |elements| add_elements(&lists[depth..], index, elements));
        self.add_flat(depth + 1, |elements| elements.extend(members.clone().map(|_| None)));
        members.for_each(|member| self.add_key(lists, depth + 1, member));
    }

    fn add_list(&mut self, depth: usize, length: usize, is_valid: bool) {
        self.levels[depth].lengths.push(length);
        self.levels[depth].are_valid.push(is_valid);
    }

    /// One list of the elements that `fill` adds, inside as many others as the type has.
    fn add_flat(&mut self, depth: usize, fill: impl FnOnce(&mut Vec<Option<u64>>)) {
        let (innermost, earlier) = (self.levels.len() - 1, self.elements.len());
        fill(&mut self.elements);
        (depth..innermost).for_each(|depth| self.add_list(depth, 1, true));
        self.add_list(innermost, self.elements.len() - earlier, true);
    }
}

fn add_elements(lists: &[&ListArray], index: usize, elements: &mut Vec<Option<u64>>) {
    for member in members(lists[0], index) {
        match &lists[1..] {
            [] => elements.push(Some(member as u64)),
            inner => add_elements(inner, member, elements),
        }
    }
}

/// A null has none.
fn members(lists: &ListArray, index: usize) -> Range<usize> {
    let offsets = lists.value_offsets();
    if lists.is_valid(index) { offsets[index] as usize..offsets[index + 1] as usize } else { 0..0 }
}
