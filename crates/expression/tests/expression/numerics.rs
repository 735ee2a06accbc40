//! The 128-bit kernels and the keys of numbers, against integers of any size.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use crossdock_expression::{cast, only_value};
use crossdock_plan::BinaryOperator::*;
use crossdock_plan::number::{Number, Numbers, NumbersBuilder, Rounding, Small, shifted};
use crossdock_plan::{Expression, ExpressionKind, Numeric};
use crossdock_protocol::ErrorKind;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::evaluate;

fn draw(random: &mut StdRng) -> Small {
    let edge = *[1 << 63, 1 << 64, 1 << 79, i128::MAX, 10_i128.pow(random.random_range(0..=38))]
        .choose(random)
        .unwrap();
    let magnitude =
        *[edge - 1, edge, edge.saturating_add(1), random.random_range(0..edge)].choose(random).unwrap();
    let units = *[magnitude, -magnitude, -magnitude - 1].choose(random).unwrap();
    Small { units, scale: *[0, 0, 1, 2, 3, 16, 31, 38, 60].choose(random).unwrap() }
}

fn array(numbers: &[Number]) -> ArrayRef {
    let mut builder = NumbersBuilder::with_capacity(numbers.len());
    numbers.iter().for_each(|number| builder.push(number));
    builder.finish(Numeric::EXACT, None)
}

#[test]
fn a_kernel_of_128_bits_gives_up_or_agrees_with_the_general_one() {
    let random = &mut StdRng::seed_from_u64(1);
    let mut answered = [0; 8];
    for _ in 0..100_000 {
        let [left, right] = [draw(random), draw(random)];
        let [ours, theirs] = [left, right].map(Number::from);
        let places = random.random_range(-2..45);
        let rounding =
            *[Rounding::Nearest, Rounding::TowardZero, Rounding::Down, Rounding::Up].choose(random).unwrap();
        // Forty more zeros on both sides leave a quotient as it is, but take it past 128 bits.
        let widened = |number: &Number| Number { units: shifted(&number.units, 40), scale: number.scale };
        let pairs = [
            (left.plus(right), ours.plus(&theirs)),
            (left.minus(right), ours.minus(&theirs)),
            (left.times(right), ours.times(&theirs)),
            (left.remainder(right), ours.remainder(&theirs).unwrap_or_default()),
            (
                left.quotient(right).filter(|_| left.units != 0),
                widened(&ours).quotient(&widened(&theirs)).unwrap_or_default(),
            ),
            (left.rounded(places, rounding), ours.rounded(places, rounding)),
            (left.trimmed(), ours.clone().trimmed()),
            (left.rounded_anywhere(-places, rounding), ours.rounded(-places, rounding)),
        ];
        for (kernel, (quick, general)) in pairs.into_iter().enumerate() {
            let Some(quick) = quick else { continue };
            answered[kernel] += 1;
            assert_eq!(
                Number::from(quick).to_string(),
                general.to_string(),
                "{kernel} of {ours} and {theirs}"
            );
        }
    }
    assert!(answered.iter().all(|count| (10_000..100_000).contains(count)), "{answered:?}");
}

#[test]
fn keys_have_the_order_and_the_values_of_their_numbers() {
    let random = &mut StdRng::seed_from_u64(2);
    for _ in 0..50_000 {
        let left = Number::from(draw(random));
        let others =
            [draw(random).into(), left.rounded(70, Rounding::Nearest), left.plus(&draw(random).into())];
        let right = others.choose(random).unwrap();
        let values = array(&[left.clone(), right.clone()]);
        assert_eq!(Numbers::of(&values).unwrap().get(1).to_string(), right.to_string());
        let keys = crossdock_keys::normalize(&values);
        let bytes = keys.as_struct().column(0).as_binary_view();
        assert_eq!(bytes.value(0).cmp(bytes.value(1)), left.compare(right), "{left} and {right}");
        assert!(Numbers::of(&keys).unwrap().get(1).compare(right).is_eq(), "{right}");
        assert_eq!(&crossdock_keys::normalize(&keys), &keys);
    }
}

#[test]
fn trimming_from_a_guessed_scale_gives_up_or_agrees() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut answered = 0;
    for _ in 0..100_000 {
        let units = random.random_range(-3000..3000)
            * [2_i128, 5, 10].choose(random).unwrap().pow(random.random_range(0..34));
        let value =
            *[Small { units, scale: random.random_range(0..40) }, draw(random)].choose(random).unwrap();
        let Some(quick) = value.trimmed_from(random.random_range(0..20)) else { continue };
        assert_eq!(Number::from(quick).to_string(), Number::from(value).trimmed().to_string());
        answered += 1;
    }
    assert!(answered > 5000);
}

#[test]
fn an_estimated_quotient_is_rounded_and_compared_as_the_exact_one_is() {
    let random = &mut StdRng::seed_from_u64(4);
    let numeric = Numeric::EXACT.data_type();
    let column = |index| Expression::column(index, numeric.clone());
    let operands = vec![column(0), column(1)];
    let division = Expression { kind: ExpressionKind::Binary(Divide), operands, data_type: numeric.clone() };
    for _ in 0..400 {
        // Most quotients are on or very near a number at which the answer changes.
        let edge = Small { units: 5 * random.random_range(-400..400), scale: random.random_range(0..4) };
        let operands = |_| {
            let limit = 10_i128.pow(random.random_range(1..18));
            let divisor =
                Small { units: random.random_range(-limit..limit) | 1, scale: random.random_range(0..6) };
            let product = divisor.times(edge).unwrap();
            let nearby = Small { units: product.units + random.random_range(-1..=1), ..product };
            (
                Number::from(if random.random_ratio(1, 8) { draw(random) } else { nearby }),
                Number::from(divisor),
            )
        };
        let (dividends, divisors): (Vec<_>, Vec<_>) = (0..100).map(operands).unzip();
        let columns = [array(&dividends), array(&divisors)];
        let quotients = [evaluate(&division, &columns).unwrap()];

        let operator = *[Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual].choose(random).unwrap();
        let constant = Expression::literal(only_value(array(&[edge.into()])).unwrap());
        let &(function, count) =
            [("round", 2), ("round", 1), ("trunc", 2), ("floor", 1), ("ceil", 1)].choose(random).unwrap();
        let places = Expression::literal((*[-1_i64, 0, 1, 2, 3, 12, 18, 30].choose(random).unwrap()).into());
        let rounding = Expression {
            kind: ExpressionKind::Call { function: function.into(), volatile: false },
            operands: [column(0), places][..count].to_vec(),
            data_type: numeric.clone(),
        };
        for separate in [Expression::predicate(column(0), operator, constant), rounding] {
            let mut fused = separate.clone();
            fused.operands[0] = division.clone();
            let text = |expression, columns| {
                cast(&evaluate(expression, columns).unwrap(), &DataType::Utf8View).unwrap()
            };
            assert_eq!(&text(&fused, &columns[..]), &text(&separate, &quotients[..]), "{fused:?}");
            let by_zero = [array(&dividends[..1]), array(&[Number::default()])];
            assert_eq!(evaluate(&fused, &by_zero).unwrap_err().kind, ErrorKind::DivisionByZero);
        }
    }
}
