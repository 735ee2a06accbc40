//! Makes a scan read only those members of a struct that the statement names.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, ExpressionKind, ScanOptions, TableColumn, UnaryOperator, has_part};

use crate::tree::{Column, ColumnSet, Operator, Scalar, Source, StoredTable, Tree};

pub fn narrow_scans(tree: &mut Tree) {
    let mut members: HashMap<Column, BTreeSet<String>> = HashMap::new();
    let mut whole: ColumnSet = tree.outputs().flat_map(|output| output.columns.clone()).collect();
    let mut exposed = whole.clone();
    for operator in tree.outputs().flat_map(|output| output.node.nodes()).map(|node| &node.operator) {
        whole.extend(operator.keys());
        exposed.extend(operator.keys());
        for value in operator.expressions() {
            note_uses(value, &mut members, &mut whole);
            note_exposed(value, true, &mut exposed);
        }
    }
    tree.for_each_operator(&mut |operator| {
        let Operator::Read { source: Source::Table(table), columns } = operator else { return };
        for (_, position) in columns.iter().filter(|(column, _)| !exposed.contains(column)) {
            if table.columns[*position].scan.is_inferred && has_struct(&table.columns[*position].data_type) {
                mark_narrowed(&mut Arc::<StoredTable>::make_mut(table).columns[*position]);
            }
        }
    });
    members.retain(|column, _| !whole.contains(column));
    if members.is_empty() {
        return;
    }
    let mut narrowed = HashMap::new();
    tree.for_each_operator(&mut |operator| {
        let Operator::Read { source: Source::Table(table), columns } = operator else { return };
        for (column, position) in columns.iter() {
            if let Some(narrow) =
                members.get(column).and_then(|names| with_only(&table.columns[*position], names))
            {
                narrowed.insert(*column, narrow.data_type.clone());
                Arc::<StoredTable>::make_mut(table).columns[*position] = narrow;
            }
        }
    });
    tree.for_each_operator(&mut |operator| {
        operator.expressions_mut().into_iter().for_each(|value| retype(value, &narrowed));
    });
    narrowed.into_iter().for_each(|(column, data_type)| tree.columns.set_type(column, data_type));
}

fn note_uses(value: &Expression, members: &mut HashMap<Column, BTreeSet<String>>, whole: &mut ColumnSet) {
    if let (ExpressionKind::Call { function, .. }, [source, name]) = (&value.kind, &value.operands[..])
        && function == "get_field"
        && let (Some(column), Some(name)) = (source.identity(), crate::typing::untyped_text(name))
    {
        members.entry(column).or_default().insert(name.to_owned());
        return;
    }
    whole.extend(value.identity());
    value.operands.iter().for_each(|operand| note_uses(operand, members, whole));
}

/// Notes the columns that have a struct, at any depth, which the statement may see whole. `is_seen` is false if only
/// values without structs are taken from `value`.
fn note_exposed(value: &Expression, is_seen: bool, exposed: &mut ColumnSet) {
    exposed.extend(value.identity().filter(|_| is_seen));
    let takes_a_part = match &value.kind {
        ExpressionKind::Call { function, .. } => {
            matches!(function.as_str(), "get_field" | "array_element" | "array_length" | "cardinality")
        }
        kind => matches!(kind, ExpressionKind::Unary(UnaryOperator::IsNull | UnaryOperator::IsNotNull)),
    };
    let are_operands_seen = !takes_a_part || is_seen && has_struct(&value.data_type);
    value.operands.iter().for_each(|operand| note_exposed(operand, are_operands_seen, exposed));
}

fn has_struct(data_type: &DataType) -> bool {
    has_part(data_type, &|part| matches!(part, DataType::Struct(_)))
}

fn mark_narrowed(column: &mut TableColumn) {
    column.scan.is_narrowed = true;
    column.children.iter_mut().for_each(mark_narrowed);
}

/// `None` for a column whose members are not described, or whose default is a whole struct.
fn with_only(column: &TableColumn, names: &BTreeSet<String>) -> Option<TableColumn> {
    let DataType::Struct(fields) = &column.data_type else { return None };
    let pairs = fields.iter().cloned().zip(column.children.iter().cloned());
    let (fields, children): (Vec<_>, Vec<_>) =
        pairs.filter(|(field, _)| names.contains(field.name())).unzip();
    (children.len() == names.len() && column.initial_default.is_none()).then(|| TableColumn {
        data_type: DataType::Struct(fields.into()),
        scan: ScanOptions { is_narrowed: true, ..column.scan.clone() },
        children,
        ..column.clone()
    })
}

fn retype(value: &mut Expression, narrowed: &HashMap<Column, DataType>) {
    if let Some(data_type) = value.identity().and_then(|column| narrowed.get(&column)) {
        value.data_type = data_type.clone();
    }
    value.operands.iter_mut().for_each(|operand| retype(operand, narrowed));
}
