//! Removes grouping keys that follow from other keys, as in `GROUP BY day, extract(dow FROM day)`, and
//! constant ones. They are computed once for each group instead.

use arrow::datatypes::DataType;
use crossdock_plan::Expression;

use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar};
use crate::typing::INTERVAL;

pub fn compute_after_grouping(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        let Node { operator: Operator::Aggregate { keys, calls }, inputs } = &mut node else { return node };
        let Operator::Map(computed) = &mut inputs[0].operator else { return node };
        // A group keeps one of its equal values, but a function can tell 0 from -0, or a month from 30 days.
        let has_variants =
            |data_type: DataType| data_type.is_floating() || data_type.is_nested() || data_type == INTERVAL;
        let is_plain = |key: &Column| computed.iter().all(|(column, _)| column != key);
        let plain_keys: ColumnSet = keys.iter().copied().filter(is_plain).collect();
        let sources: ColumnSet =
            plain_keys.into_iter().filter(|&key| !has_variants(columns.value(key).data_type)).collect();
        let read_by_calls = Operator::Aggregate { keys: Vec::new(), calls: calls.clone() }.reads();
        let is_dependent = |(column, value): &(Column, Expression)| {
            keys.contains(column)
                && !read_by_calls.contains(column)
                && value.reads_only(&sources)
                && !value.is_volatile()
        };
        // With no key left, an empty input would give a row. A column may be a key twice.
        if keys.iter().all(|key| computed.iter().any(|pair| pair.0 == *key && is_dependent(pair))) {
            return node;
        }
        let dependent: Vec<_> = computed.extract_if(.., |pair| is_dependent(pair)).collect();
        keys.retain(|key| dependent.iter().all(|(column, _)| column != key));
        node.map(dependent)
    })
}
