//! The 128-bit kernels and the keys of numbers, against integers of any size.

use arrow::array::{ArrayRef, AsArray};
use crossdock_plan::Numeric;
use crossdock_plan::number::{Number, Numbers, NumbersBuilder, Rounding, Small, shifted};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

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
    let mut answered = [0; 7];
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
