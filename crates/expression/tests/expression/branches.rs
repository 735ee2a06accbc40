//! Random expressions with branches, against an interpreter that takes one row at a time.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array};
use arrow::datatypes::DataType::{self, Boolean, Int32};
use arrow::datatypes::Int32Type;
use crossdock_expression::{Projection, fold};
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::{Expression, ExpressionKind, UnaryOperator};
use datafusion_common::ScalarValue;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{batch, evaluate};

const VALUES: [Option<i32>; 7] = [None, Some(0), Some(1), Some(1), Some(-2), Some(3), Some(i32::MAX)];

fn literal(random: &mut StdRng) -> Expression {
    Expression::literal(ScalarValue::Int32(*VALUES.choose(random).unwrap()))
}

/// Takes parts from `made` as often as it can, so that branches have much in common.
fn draw(data_type: &DataType, depth: u32, made: &mut Vec<Expression>, random: &mut StdRng) -> Expression {
    if let Some(earlier) =
        made.choose(random).filter(|earlier| earlier.data_type == *data_type && random.random_bool(0.4))
    {
        return earlier.clone();
    }
    let binary =
        |operators: &[_], random: &mut StdRng| ExpressionKind::Binary(*operators.choose(random).unwrap());
    let (kind, types) = match (data_type, random.random_range(0..if depth == 0 { 1 } else { 6 })) {
        (Int32, 0) if random.random_bool(0.3) => return literal(random),
        (Int32, 0) => return Expression::column(random.random_range(0..3), Int32),
        (Int32, 1 | 2) => (binary(&[Add, Multiply, Divide], random), vec![Int32, Int32]),
        (Int32, 3) => (ExpressionKind::Call { function: "coalesce".into(), volatile: false }, vec![Int32; 3]),
        (Int32, 4) => (ExpressionKind::Case, vec![Boolean, Int32, Boolean, Int32, Int32]),
        (_, 0) => {
            (binary(&[Equal, NotEqual, Less, GreaterOrEqual, IsDistinctFrom], random), vec![Int32, Int32])
        }
        (Boolean, 1 | 2) => (binary(&[And, Or], random), vec![Boolean, Boolean]),
        (Boolean, 3) => (ExpressionKind::Unary(UnaryOperator::Not), vec![Boolean]),
        (Boolean, 4) => (ExpressionKind::InList, vec![Int32]),
        _ => (ExpressionKind::Case, vec![Boolean, data_type.clone(), data_type.clone()]),
    };
    let mut operands: Vec<_> =
        types.iter().map(|operand| draw(operand, depth.saturating_sub(1), made, random)).collect();
    if kind == ExpressionKind::InList {
        operands.extend((0..random.random_range(1..10)).map(|_| literal(random)));
    }
    made.push(Expression { kind, operands, data_type: data_type.clone() });
    made[made.len() - 1].clone()
}

/// A boolean is zero or one.
fn interpret(expression: &Expression, row: &[Option<i32>]) -> Result<Option<i32>, ()> {
    let operand = |index: usize| interpret(&expression.operands[index], row);
    let count = expression.operands.len();
    Ok(match &expression.kind {
        ExpressionKind::Column(index) => row[*index],
        ExpressionKind::Literal(literal) => literal.0.clone().try_into().ok(),
        ExpressionKind::Unary(_) => operand(0)?.map(|value| 1 - value),
        ExpressionKind::Call { .. } => (0..count).find_map(|index| operand(index).transpose()).transpose()?,
        ExpressionKind::Case => {
            let taken = (0..count - 1).step_by(2).find(|&when| !matches!(operand(when), Ok(None | Some(0))));
            taken.map_or_else(|| operand(count - 1), |when| operand(when).and_then(|_| operand(when + 1)))?
        }
        ExpressionKind::InList => {
            let (needle, items) = (operand(0)?, (1..count).map(operand).collect::<Result<Vec<_>, _>>()?);
            needle.and(if items.contains(&needle) { Some(1) } else { (!items.contains(&None)).then_some(0) })
        }
        ExpressionKind::Binary(connective @ (And | Or)) => {
            let decisive = Some(i32::from(*connective == Or));
            if operand(0)? == decisive || operand(1)? == decisive {
                decisive
            } else {
                operand(0)?.and(operand(1)?)
            }
        }
        ExpressionKind::Binary(operator) => match (operand(0)?, operator, operand(1)?) {
            (left, IsDistinctFrom, right) => Some((left != right).into()),
            (Some(left), Add, Some(right)) => Some(left.checked_add(right).ok_or(())?),
            (Some(left), Multiply, Some(right)) => Some(left.checked_mul(right).ok_or(())?),
            (Some(left), Divide, Some(right)) => Some(left.checked_div(right).ok_or(())?),
            (Some(left), Equal | NotEqual, Some(right)) => {
                Some(((left == right) == (*operator == Equal)).into())
            }
            (Some(left), _, Some(right)) => Some(((left < right) == (*operator == Less)).into()),
            _ => None,
        },
        other => unreachable!("{other:?} is not drawn"),
    })
}

fn columns_of(rows: &[[Option<i32>; 3]]) -> [ArrayRef; 3] {
    // The first row is sliced off, to give every buffer an offset.
    [0, 1, 2].map(|column| {
        let values: Int32Array = [None].into_iter().chain(rows.iter().map(|row| row[column])).collect();
        Arc::new(values.slice(1, rows.len())) as ArrayRef
    })
}

#[test]
fn a_branch_runs_only_on_the_rows_that_reach_it() {
    let mut failures = 0;
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let expression = draw(&Int32, 4, &mut Vec::new(), random);
        let rows = (0..200).map(|_| [(); 3].map(|()| *VALUES.choose(random).unwrap()));
        let (mut rows, failing): (Vec<_>, Vec<_>) = rows.partition(|row| interpret(&expression, row).is_ok());
        let expected: Int32Array = rows.iter().map(|row| interpret(&expression, row).unwrap()).collect();
        for form in [expression.clone(), fold(&expression)] {
            let actual =
                evaluate(&form, &columns_of(&rows)).unwrap_or_else(|error| panic!("{form}: {error}"));
            assert_eq!(actual.as_primitive::<Int32Type>(), &expected, "seed {seed}: {form}");
        }
        if let Some(row) = failing.first() {
            rows.push(*row);
            failures += 1;
            assert!(
                evaluate(&expression, &columns_of(&rows)).is_err(),
                "seed {seed}: {expression} on {row:?}"
            );
        }
    }
    assert!(failures > 500);
}

#[test]
fn equal_expressions_are_computed_once_unless_they_are_volatile() {
    let kind = ExpressionKind::Call { function: "random".into(), volatile: true };
    let random = Expression { kind, operands: vec![], data_type: DataType::Float64 };
    let test = Expression::predicate(Expression::column(0, Int32), Less, Expression::column(1, Int32));
    let projection = Projection::new(&[test.clone(), test, random.clone(), random]).unwrap();
    let columns = projection.evaluate(&batch(&columns_of(&[[Some(1); 3]; 9])).into(), 0).unwrap();
    let columns = crossdock_batch::flatten_all(&columns).unwrap();
    assert!(Arc::ptr_eq(&columns[0], &columns[1]));
    assert_ne!(&columns[2], &columns[3]);
}
