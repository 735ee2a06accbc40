//! Follows a property that values have and their type does not show, from the columns that have it to every use.

use std::collections::BTreeMap;

use crossdock_plan::{Expression, WindowFunction};

use crate::tree::{Column, Node, Operator, Source, Tree};

pub trait Property: Copy {
    fn of_source(source: &Source, position: usize) -> Option<Self>;

    fn of_value(value: &Expression, columns: &Known<Self>) -> Option<Self>;

    /// Of a column that takes each value from one of `choices`.
    fn of_choice(choices: impl Iterator<Item = Option<Self>>) -> Option<Self>;

    /// Rewrites the operands of `value` that it would treat wrongly.
    fn mend(value: &mut Expression, columns: &Known<Self>);
}

pub type Known<P> = BTreeMap<Column, P>;

/// Returns the columns that have the property.
pub fn mend_uses<P: Property>(tree: &mut Tree) -> Known<P> {
    fn mend<P: Property>(value: &mut Expression, known: &Known<P>) {
        value.operands.iter_mut().for_each(|operand| mend(operand, known));
        P::mend(value, known);
    }
    let mut known = Known::<P>::new();
    let mut shared = Vec::new();
    for output in tree.shared.iter_mut().map(|shared| &mut shared.output).chain([&mut tree.root]) {
        output.node = output.node.take().rewrite(&mut |mut node: Node| {
            node.operator.expressions_mut().into_iter().for_each(|value| mend(value, &known));
            known.extend(defined_by(&node.operator, &known, &shared));
            node
        });
        shared.push(output.columns.clone());
    }
    known
}

/// `shared` has the columns of each shared definition so far.
fn defined_by<P: Property>(
    operator: &Operator,
    known: &Known<P>,
    shared: &[Vec<Column>],
) -> Vec<(Column, P)> {
    fn those<T, P>(columns: &[(Column, T)], property: impl Fn(&T) -> Option<P>) -> Vec<(Column, P)> {
        columns.iter().filter_map(|(column, source)| Some((*column, property(source)?))).collect()
    }
    let of_call = |function: &str, arguments: &[Expression]| {
        let passes_on =
            ["sum", "min", "max", "lag", "lead"].contains(&function) || function.ends_with("_value");
        P::of_value(arguments.first().filter(|_| passes_on)?, known)
    };
    match operator {
        Operator::Read { source, columns } => those(columns, |&position| match source {
            Source::Shared(id) => known.get(&shared.get(id.0)?[position]).copied(),
            _ => P::of_source(source, position),
        }),
        Operator::Map(columns) => those(columns, |value| P::of_value(value, known)),
        Operator::Expand(columns) => {
            those(columns, |values| P::of_choice(values.iter().map(|value| P::of_value(value, known))))
        }
        Operator::Aggregate { calls, .. } => those(calls, |call| of_call(&call.function, &call.arguments)),
        Operator::Window { calls, .. } => those(calls, |call| match &call.function {
            WindowFunction::Aggregate(call) => of_call(&call.function, &call.arguments),
            WindowFunction::Positional { function, arguments, .. } => of_call(function, arguments),
        }),
        Operator::Union(columns) | Operator::Recursion { columns, .. } => {
            those(columns, |sources| P::of_choice(sources.iter().map(|source| known.get(source).copied())))
        }
        _ => Vec::new(),
    }
}
