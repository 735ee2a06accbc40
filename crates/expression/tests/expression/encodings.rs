//! Whatever the encoding of its input, an expression gives the answer or the failure that it gives on flat columns.

use std::slice;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::TimeUnit::Microsecond;
use crossdock_batch::testing::Scrambler;
use crossdock_batch::{Batch, Column};
use crossdock_expression::{Projection, functions, only_value};
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::{Expression, ExpressionKind, UnaryOperator};
use crossdock_protocol::ErrorKind;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

const ROOM_BYTES: usize = 1 << 20;
/// The exact numbers come first.
const TYPES: [DataType; 11] = [
    Int32,
    Int64,
    Decimal128(9, 3),
    Decimal128(18, 2),
    Decimal128(38, 5),
    Decimal128(19, 0),
    Float64,
    Boolean,
    Utf8View,
    Date32,
    Timestamp(Microsecond, None),
];
const EXACT_TYPES: usize = 6;

struct Fuzzer {
    rng: StdRng,
    scrambler: Scrambler,
    /// Two columns of each type.
    rows: RecordBatch,
}

#[derive(Default)]
struct Outcomes {
    failures: usize,
    narrow: usize,
    dictionaries: usize,
    others: usize,
}

impl Fuzzer {
    fn new(seed: u64, rows: usize) -> Self {
        let mut scrambler = Scrambler::new(seed);
        let twins = |data_type| {
            let values = scrambler.values(data_type, 2 * rows);
            let second = if seed.is_multiple_of(2) {
                values.slice(rows, rows)
            } else {
                scrambler.values(data_type, rows)
            };
            [values.slice(0, rows), second]
        };
        let rows = crate::batch(&TYPES.iter().flat_map(twins).collect::<Vec<ArrayRef>>());
        Self { rng: StdRng::seed_from_u64(seed), scrambler, rows }
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).unwrap().clone()
    }

    fn leaf(&mut self, data_type: &DataType) -> Expression {
        let column =
            2 * TYPES.iter().position(|other| other == data_type).unwrap() + self.rng.random_range(0..2);
        let constant = match self.rng.random_range(0..6) {
            0 => self.scrambler.values(data_type, 1),
            1 => self.rows.column(column).slice(0, 1),
            _ => return Expression::column(column, data_type.clone()),
        };
        Expression::literal(only_value(constant).unwrap())
    }

    fn expression(&mut self, data_type: &DataType, depth: usize) -> Expression {
        use ExpressionKind::{Binary, Call, Case, Cast, InList, Unary};
        let same = data_type.clone();
        let any = self.pick(&TYPES);
        let exact = self.pick(&TYPES[..EXACT_TYPES]);
        let is_exact = TYPES[..EXACT_TYPES].contains(data_type);
        let (kind, types) = match (self.rng.random_range(0..10), data_type) {
            _ if depth == 0 => return self.leaf(data_type),
            (0, _) => (Case, vec![Boolean, same.clone(), same]),
            (1, _) => (
                Call { function: self.pick(&["coalesce", "greatest"]).into(), volatile: false },
                vec![same; 2],
            ),
            (2, Boolean) => (Binary(self.pick(&[And, Or])), vec![same; 2]),
            (3, Boolean) => (Unary(self.pick(&[UnaryOperator::IsNull, UnaryOperator::IsNotNull])), vec![any]),
            (4, Boolean) => (InList, vec![any; 3]),
            (_, Boolean) => {
                let operators = [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual, IsDistinctFrom];
                (Binary(self.pick(&operators)), vec![any; 2])
            }
            _ if !is_exact => return self.leaf(data_type),
            (2, _) => (Unary(UnaryOperator::Negate), vec![same]),
            (3 | 4, _) => (Cast { null_on_failure: self.rng.random() }, vec![exact]),
            (_, Decimal128(..)) => {
                (Binary(self.pick(&[Add, Subtract, Multiply])), vec![exact, self.pick(&TYPES[..EXACT_TYPES])])
            }
            _ => (Binary(self.pick(&[Add, Subtract, Multiply, Divide, Remainder])), vec![same; 2]),
        };
        let operand = |data_type| {
            let depth = self.rng.random_range(0..depth);
            self.expression(data_type, depth)
        };
        Expression { kind, operands: types.iter().map(operand).collect(), data_type: data_type.clone() }
    }

    fn check(&mut self, expression: &Expression, outcomes: &mut Outcomes) {
        let Ok(projection) = Projection::new(slice::from_ref(expression)) else { return };
        let evaluate =
            |batch: &Batch| projection.evaluate(batch, ROOM_BYTES).map(|mut columns| columns.remove(0));
        let encoded = self.scrambler.batch(&self.rows);
        // The second slice meets the entries of the first again.
        let third = encoded.rows() / 3;
        for (first, rows) in [(0, third), (third, encoded.rows() - third)] {
            match (evaluate(&encoded.slice(first, rows)), evaluate(&self.rows.slice(first, rows).into())) {
                (Ok(actual), Ok(expected)) => {
                    assert_eq!(&actual.flatten().unwrap(), &expected.flatten().unwrap(), "{expression:?}");
                    match actual {
                        Column::Narrow(_) => outcomes.narrow += 1,
                        Column::Dictionary(_) => outcomes.dictionaries += 1,
                        _ => outcomes.others += 1,
                    }
                }
                (Err(_), Err(_)) => outcomes.failures += 1,
                // Entries may need less room than rows.
                (Ok(_), Err(error)) if error.kind == ErrorKind::OutOfMemory => {}
                (actual, expected) => panic!("{expression:?} gave {actual:?}, and not {expected:?}"),
            }
        }
    }
}

#[test]
fn operators_agree_on_every_encoding() {
    let mut outcomes = Outcomes::default();
    for seed in 0..600 {
        let mut fuzzer = Fuzzer::new(seed, [4, 120][seed as usize / 2 % 2]);
        for data_type in TYPES.iter().chain([&Boolean; 5]) {
            let expression = fuzzer.expression(data_type, 3);
            fuzzer.check(&expression, &mut outcomes);
        }
    }
    assert!(outcomes.failures > 100 && outcomes.narrow > 1000 && outcomes.dictionaries > 100);
}

#[test]
fn functions_agree_on_every_encoding() {
    let mut outcomes = Outcomes::default();
    let mut signatures: Vec<_> =
        (1..=3).flat_map(|count| vec![TYPES; count].into_iter().multi_cartesian_product()).collect();
    let stable = functions().scalar.iter().filter(|(_, function)| !function.is_volatile);
    for (seed, (name, function)) in
        (0..).zip(stable.sorted_by_key(|(name, _)| *name).flat_map(|function| [function; 3]))
    {
        let mut fuzzer = Fuzzer::new(seed, 24);
        // The binder, and not the registry, checks a parameter that takes any type. The logic tests cover those.
        let takes_anything = |types: &Vec<DataType>| {
            let with_list_at =
                |at| [&types[..at], &[DataType::new_list(Boolean, true)], &types[at + 1..]].concat();
            (0..types.len()).any(|at| function.resolve(&with_list_at(at)).is_some())
        };
        let resolved =
            |types| Some((types, function.resolve(Vec::as_slice(types)).filter(|_| !takes_anything(types))?));
        signatures.shuffle(&mut fuzzer.rng);
        for (types, resolved) in signatures.iter().filter_map(resolved).take(6) {
            let operands: Vec<_> = types.iter().map(|data_type| fuzzer.leaf(data_type)).collect();
            let data_type = resolved.result(&operands.iter().map(Expression::as_literal).collect::<Vec<_>>());
            let kind = ExpressionKind::Call { function: name.clone(), volatile: false };
            fuzzer.check(&Expression { kind, operands, data_type }, &mut outcomes);
        }
    }
    assert!(outcomes.others > 500 && outcomes.dictionaries > 10);
}
