//! Makes a scan read only those members of a struct that the statement names.
//!
//! For a file whose types are inferred, that also decides what may fail. A member that cannot be read, or a key that
//! the sample lacked, matters only to a statement that would show it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, ExpressionKind, ScanOptions, TableColumn, UnaryOperator, has_part};

use crate::tree::{Column, Operator, Scalar, Source, StoredTable, Tree};

/// One way in which the statement looks at a value.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Use {
    /// The members that it takes, outermost first. Taking the elements of an array adds nothing here.
    path: Vec<String>,
    /// Whether it sees all of what it has taken, and not only its length or whether it is null.
    is_whole: bool,
}

const WHOLE: Use = Use { path: Vec::new(), is_whole: true };
const OUTLINE: Use = Use { path: Vec::new(), is_whole: false };

pub fn narrow_scans(tree: &mut Tree) {
    let direct_uses = uses_in(tree, false);
    let final_uses = uses_in(tree, true);
    let mut narrowed = HashMap::new();
    tree.for_each_operator(&mut |operator| {
        let Operator::Read { source: Source::Table(table), columns } = operator else { return };
        for (column, position) in columns.iter() {
            if !has_struct(&table.columns[*position].data_type) {
                continue;
            }
            let stored = &mut Arc::<StoredTable>::make_mut(table).columns[*position];
            if let Some(narrow) = direct_uses.get(column).and_then(|uses| with_only(stored, uses)) {
                narrowed.insert(*column, narrow.data_type.clone());
                *stored = narrow;
            }
            if stored.scan.is_inferred {
                mark_unused(stored, &Vec::from_iter(final_uses.get(column).into_iter().flatten()), 0);
            }
        }
    });
    if narrowed.is_empty() {
        return;
    }
    tree.for_each_operator(&mut |operator| {
        operator.expressions_mut().into_iter().for_each(|value| retype(value, &narrowed));
    });
    narrowed.into_iter().for_each(|(column, data_type)| tree.columns.set_type(column, data_type));
}

/// The uses of each column that has a struct in it. Unless this `traces` values to where they are finally used, it
/// knows only of members that are taken straight from a column, since only there can the column's type change.
fn uses_in(tree: &Tree, traces: bool) -> HashMap<Column, BTreeSet<Use>> {
    let mut pending: Vec<_> = tree.root.columns.iter().map(|&column| (column, WHOLE)).collect();
    if !traces {
        pending.extend(tree.outputs().flat_map(|output| &output.columns).map(|&column| (column, WHOLE)));
    }
    let is_nested = |column: Column| has_struct(tree.columns.type_of(column));
    let mut origins: HashMap<Column, Vec<Expression>> = HashMap::new();
    for operator in tree.outputs().flat_map(|output| output.node.nodes()).map(|node| &node.operator) {
        match operator {
            Operator::Map(added) | Operator::Unnest(added) if traces => {
                for (column, value) in added {
                    if is_nested(*column) {
                        origins.entry(*column).or_default().push(value.clone());
                    }
                    trace(value, OUTLINE, traces, &mut pending);
                }
            }
            Operator::Union(columns) if traces => {
                for (column, sources) in columns.iter().filter(|(column, _)| is_nested(*column)) {
                    origins.entry(*column).or_default().extend(tree.columns.values(sources));
                }
            }
            Operator::Read { source: Source::Shared(id), columns } if traces => {
                for (column, position) in columns.iter().filter(|(column, _)| is_nested(*column)) {
                    let source = tree.shared[id.0].output.columns[*position];
                    origins.entry(*column).or_default().push(tree.columns.value(source));
                }
            }
            _ => {
                pending.extend(operator.keys().into_iter().map(|column| (column, WHOLE)));
                operator
                    .expressions()
                    .into_iter()
                    .for_each(|value| trace(value, WHOLE, traces, &mut pending));
            }
        }
    }
    let mut uses: HashMap<_, BTreeSet<_>> = HashMap::new();
    while let Some((column, used)) = pending.pop() {
        if is_nested(column) && uses.entry(column).or_default().insert(used.clone()) {
            for origin in origins.get(&column).into_iter().flatten() {
                trace(origin, used.clone(), traces, &mut pending);
            }
        }
    }
    uses
}

/// Adds to `found` what it means for the columns in `value` that the statement makes this use of it.
fn trace(value: &Expression, mut used: Use, traces: bool, found: &mut Vec<(Column, Use)>) {
    if let Some(column) = value.identity() {
        return found.push((column, used));
    }
    let [first, others @ ..] = &value.operands[..] else { return };
    let function =
        if let ExpressionKind::Call { function, .. } = &value.kind { function.as_str() } else { "" };
    match (function, &value.kind, others) {
        ("get_field", _, [name]) if let Some(name) = crate::typing::untyped_text(name) => {
            used.path.insert(0, name.to_owned());
        }
        _ if !traces => used = WHOLE,
        ("array_element", ..) => {}
        ("array_length" | "cardinality", ..) => used = OUTLINE,
        (_, ExpressionKind::Unary(UnaryOperator::IsNull | UnaryOperator::IsNotNull), _) => used = OUTLINE,
        (_, ExpressionKind::Cast { .. }, _) if has_same_members(&first.data_type, &value.data_type) => {}
        _ => used = WHOLE,
    }
    trace(first, used, traces, found);
    others.iter().for_each(|other| trace(other, WHOLE, traces, found));
}

fn has_struct(data_type: &DataType) -> bool {
    has_part(data_type, &|part| matches!(part, DataType::Struct(_)))
}

/// Whether a cast between the types converts each member by itself, as one to the session's time zone does.
fn has_same_members(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::List(from), DataType::List(to)) => has_same_members(from.data_type(), to.data_type()),
        (DataType::Struct(from), DataType::Struct(to)) => {
            let mut pairs = from.iter().zip(to);
            from.len() == to.len()
                && pairs.all(|(from, to)| {
                    from.name() == to.name() && has_same_members(from.data_type(), to.data_type())
                })
        }
        _ => !has_struct(from),
    }
}

/// Lets the scan give nulls for the members that none of `uses` reaches. Their paths lead to `column` in `depth` steps.
fn mark_unused(column: &mut TableColumn, uses: &[&Use], depth: usize) {
    if uses.iter().any(|used| used.is_whole && used.path.len() == depth) {
        return;
    }
    match column.data_type {
        DataType::List(_) => column.children.iter_mut().for_each(|element| mark_unused(element, uses, depth)),
        DataType::Struct(_) => {
            column.scan.is_narrowed = true;
            for member in &mut column.children {
                let reaches = |used: &&Use| used.path.get(depth) == Some(&member.name);
                match &uses.iter().copied().filter(reaches).collect::<Vec<_>>()[..] {
                    [] => member.stored_names.clear(),
                    reaching => mark_unused(member, reaching, depth + 1),
                }
            }
        }
        _ => {}
    }
}

/// `None` for a column that is used whole, whose members are not described, or whose default is a whole struct.
fn with_only(column: &TableColumn, uses: &BTreeSet<Use>) -> Option<TableColumn> {
    let names = uses.iter().map(|used| used.path.first()).collect::<Option<BTreeSet<_>>>()?;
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
