//! `ASOF JOIN`, which gives each left row the one nearest right row on one side of it.
//!
//! Both sides' rows are put together, and sorted by time within each value of the equal keys. A window then
//! carries the latest right row's values forward. So the join is divided among workers by its keys, spills
//! like any sort, and takes time in proportion to its rows and not to their pairs.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, Frame, FrameBound, FrameUnits, SortKey, WindowCall,
    WindowFunction,
};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, scalar};
use crate::typing::calls::scalar_call;

/// What the two sides are matched by. In each pair, the first value is the left side's.
struct Keys {
    equal: Vec<[Expression; 2]>,
    time: [Expression; 2],
    operator: BinaryOperator,
}

/// The columns that are visible on either side keep their identities.
pub fn join(
    columns: &mut Columns,
    sides: [Node; 2],
    conditions: Vec<Expression>,
    is_outer: bool,
) -> Result<Node> {
    let own = sides.each_ref().map(|side| side.visible().into_iter().unique().collect_vec());
    let keys = Keys::of(conditions, &sides[0].defined())?;
    let [(left, left_names), (right, right_names)] = sides.map(|side| side.copy(columns));
    let renamed = |value: &Expression, names: &HashMap<Column, Column>| {
        let mut value = value.clone();
        value.rename(names);
        value
    };

    // Each column of the union, as its value in a left row and in a right row.
    let mut pairs = keys.equal.iter().chain([&keys.time]).cloned().collect_vec();
    let key_count = pairs.len();
    pairs.push([true, false].map(scalar::boolean));
    pairs.push([scalar::null(&DataType::Boolean), scalar::boolean(true)]);
    for value in columns.values(&own[1]) {
        // A struct tells a right row's null from the null that a left row has in its place.
        let wrapped = scalar_call("struct", vec![value])?;
        pairs.push([scalar::null(&wrapped.data_type), wrapped]);
    }
    let carried_end = pairs.len();
    pairs.extend(
        columns.values(&own[0]).into_iter().map(|value| [value.clone(), scalar::null(&value.data_type)]),
    );
    let can_match =
        pairs[..key_count].iter().map(|pair| scalar::is_not_null(renamed(&pair[1], &right_names)));
    let right = right.filter(can_match.collect());
    let left = columns.project(left, pairs.iter().map(|pair| renamed(&pair[0], &left_names)));
    let right = columns.project(right, pairs.iter().map(|pair| renamed(&pair[1], &right_names)));
    let union = columns.union(vec![left, right]);

    let is_left = union.columns[key_count];
    let calls = columns.values(&union.columns[key_count + 1..carried_end]).into_iter();
    let calls = calls.map(|value| (columns.add(value.data_type.clone()), latest(value))).collect_vec();
    let mut carried = calls.iter().map(|(column, _)| columns.value(*column)).collect_vec();
    let has_match = carried.remove(0);
    let window = Operator::Window {
        partition: union.columns[..key_count - 1].to_vec(),
        order: keys.order(union.columns[key_count - 1], is_left),
        calls,
    };
    let mut results = own[0].iter().copied().zip(columns.values(&union.columns[carried_end..])).collect_vec();
    for (&column, wrapped) in own[1].iter().zip(carried) {
        let value = crate::typing::member(wrapped, "f1")?;
        results.push((column, scalar::cast(value, columns.type_of(column))));
    }
    let is_kept =
        [columns.value(is_left)].into_iter().chain((!is_outer).then(|| scalar::is_not_null(has_match)));
    Ok(union.node.under(window).filter(is_kept.collect()).map(results))
}

impl Keys {
    fn of(conditions: Vec<Expression>, left: &ColumnSet) -> Result<Self> {
        let invalid = || {
            ErrorKind::Unsupported.with("this condition in an ASOF JOIN is not supported").with_hint(
                "It takes one of <, <=, > and >=, and any number of =, each between the two sides.",
            )
        };
        let mut equal = Vec::new();
        let mut inequalities = Vec::new();
        for condition in
            conditions.into_iter().flat_map(|condition| condition.into_terms(BinaryOperator::And))
        {
            let (ExpressionKind::Binary(operator), [first, second]) =
                (&condition.kind, &condition.operands[..])
            else {
                if condition.as_boolean() == Some(true) {
                    continue;
                }
                return Err(invalid());
            };
            let mirrored =
                scalar::mirrored(*operator).filter(|&mirrored| mirrored != BinaryOperator::NotEqual);
            let mirrored = mirrored.ok_or_else(invalid)?;
            let equality = scalar::equal(first.clone(), second.clone());
            let (ours, theirs, _) = equality.as_join_key(left).ok_or_else(invalid)?;
            let pair = [ours.clone(), theirs.clone()];
            match operator {
                BinaryOperator::Equal => equal.push(pair),
                _ => inequalities.push((pair, if ours == first { *operator } else { mirrored })),
            }
        }
        let (time, operator) = inequalities.into_iter().exactly_one().map_err(|_| invalid())?;
        Ok(Self { equal, time, operator })
    }

    /// Puts before each left row just the right rows that it may match. One whose time is null comes first of all.
    fn order(&self, time: Column, is_left: Column) -> Vec<SortKey> {
        use BinaryOperator::{Greater, Less, LessOrEqual};
        vec![
            SortKey {
                column: time.0,
                descending: matches!(self.operator, Less | LessOrEqual),
                nulls_first: true,
            },
            SortKey {
                column: is_left.0,
                descending: matches!(self.operator, Less | Greater),
                nulls_first: false,
            },
        ]
    }
}

/// The column whose latest value `call` carries forward, if that is what it does.
pub fn carried_column(call: &WindowCall) -> Option<Column> {
    let WindowFunction::Positional { arguments, .. } = &call.function else { return None };
    let value = arguments.first()?;
    value.identity().filter(|_| *call == latest(value.clone()))
}

/// The last value so far that is not null.
fn latest(value: Expression) -> WindowCall {
    let data_type = value.data_type.clone();
    let function = "last_value".to_owned();
    WindowCall {
        function: WindowFunction::Positional {
            function,
            arguments: vec![value],
            ignore_nulls: true,
            data_type,
        },
        frame: Frame {
            units: FrameUnits::Rows,
            start: FrameBound::Unbounded,
            end: FrameBound::CurrentRow,
            exclusion: None,
        },
    }
}
