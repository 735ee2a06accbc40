//! Removes grouping keys that follow from other keys, as in `GROUP BY day, extract(dow FROM day)`, and
//! constant ones. They are computed once for each group instead.

use crossdock_plan::Expression;

use crate::tree::{Column, ColumnSet, Node, Operator, Scalar, safety};

pub fn compute_after_grouping(node: Node) -> Node {
    node.rewrite(&mut |mut node| {
        let Node { operator: Operator::Aggregate { keys, calls }, inputs } = &mut node else { return node };
        let Operator::Map(computed) = &mut inputs[0].operator else { return node };
        let is_plain = |key: &Column| computed.iter().all(|(column, _)| column != key);
        let plain_keys: ColumnSet = keys.iter().copied().filter(is_plain).collect();
        let read_by_calls = Operator::Aggregate { keys: Vec::new(), calls: calls.clone() }.reads();
        let is_dependent = |(column, value): &(Column, Expression)| {
            keys.contains(column)
                && !read_by_calls.contains(column)
                && value.reads_only(&plain_keys)
                && !safety::tells_variants_apart(value)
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
