//! Calls that are long enough to be cut up, or stepped by hand, give the answers that short ones do.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, ListArray, StringViewArray};
use arrow::datatypes::DataType::{self, Boolean, Int32, Utf8View};
use arrow::datatypes::Int32Type;
use crossdock_expression::{StopCheck, stoppable};
use crossdock_plan::{Expression, ExpressionKind};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::evaluate;

/// It matches nothing here, but makes any search of over 300 bytes too risky for the library.
const BALLAST: &str = r"(?:\x01{50000})*";

fn text(text: &str) -> Expression {
    Expression::literal(ScalarValue::Utf8View(Some(text.into())))
}

fn call(function: &str, operands: Vec<Expression>, data_type: DataType) -> Expression {
    Expression {
        kind: ExpressionKind::Call { function: function.into(), volatile: false },
        operands,
        data_type,
    }
}

fn column(texts: impl IntoIterator<Item = Option<String>>) -> [ArrayRef; 1] {
    [Arc::new(StringViewArray::from_iter(texts))]
}

fn on_column(
    function: &str,
    constants: &[&str],
    data_type: DataType,
    texts: &[ArrayRef],
) -> Result<ArrayRef> {
    let operands = [Expression::column(0, Utf8View)].into_iter().chain(constants.iter().copied().map(text));
    evaluate(&call(function, operands.collect(), data_type), texts)
}

#[test]
fn a_regular_expression_finds_the_same_however_it_is_run() {
    const PARTS: [&str; 17] = [
        "a",
        "b+",
        "(a|ab)",
        "(b*)",
        "(.*)",
        "(.*?)",
        "é",
        r"\y",
        r"\Y",
        "^",
        "$",
        "(c)?",
        "([ab ]{2,5})",
        r"(\w+)",
        "((a)|(b))+",
        "c",
        "(a*)*",
    ];
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..60 {
        let pattern: String =
            (0..random.random_range(1..5)).map(|_| *PARTS.choose(random).unwrap()).collect();
        let texts = column(["ab", "ab c\n", "abé c", "aaaaaaaaaaaaaaab é"].map(|letters| {
            let letters: Vec<_> = letters.chars().collect();
            Some((0..600).map(|_| letters.choose(random).unwrap()).collect())
        }));
        let flags = *["g", "gn"].choose(random).unwrap();
        let answers = |pattern: &str| {
            let replaced = on_column("regexp_replace", &[pattern, r"<\&,\1,\2,\3>", flags], Utf8View, &texts);
            [replaced.unwrap(), on_column("regexp_like", &[pattern], Boolean, &texts).unwrap()]
        };
        assert_eq!(answers(&pattern), answers(&format!("{pattern}{BALLAST}")), "{pattern}");
    }
}

#[test]
fn like_over_long_texts() {
    let (filler, gap) = ("é\n".repeat(200_000), "_".repeat(100));
    let ends = ["A%z", "a%z", "a.z", "a%z!"].map(|end| Some(format!("{filler}{end}")));
    let texts = column(ends.into_iter().chain([None]));
    for (ignore_case, first) in [(false, false), (true, true)] {
        let operands = vec![Expression::column(0, Utf8View), text(&format!(r"%{gap}a\%_"))];
        let like = Expression { kind: ExpressionKind::Like { ignore_case }, operands, data_type: Boolean };
        let found: Vec<_> = evaluate(&like, &texts).unwrap().as_boolean().iter().collect();
        assert_eq!(found, [Some(first), Some(true), Some(false), Some(false), None]);
    }
}

#[test]
fn a_batch_that_is_cut_up_keeps_its_order() {
    let haystack: String = (0..20_000).map(|number| format!("<{number:05}>")).collect();
    let needles = column((0..1001).map(|number| (number % 5 > 0).then(|| format!("<{number:05}>"))));
    let position = call("strpos", vec![text(&haystack), Expression::column(0, Utf8View)], Int32);
    let found = evaluate(&position, &needles).unwrap();
    assert!(
        found.as_primitive::<Int32Type>().iter().eq((0..1001).map(|at| (at % 5 > 0).then_some(7 * at + 1)))
    );
}

#[test]
fn what_could_not_be_stopped_is_refused() {
    let (long, texts) = ("b".repeat(200_000), column([Some("a".repeat(100_000))]));
    for (function, data_type) in [("levenshtein", Int32), ("btrim", Utf8View), ("to_date", DataType::Date32)]
    {
        assert_eq!(on_column(function, &[&long], data_type, &texts).unwrap_err().kind, ErrorKind::TooComplex);
    }
    for pattern in [r"\w".repeat(100_000), format!("a(?i){}", r"\p{Any}".repeat(1000)), "(a)".repeat(20_000)]
    {
        let error = on_column("regexp_like", &[&pattern], Boolean, &texts).unwrap_err();
        assert!(error.message.contains("too complex"), "{error}");
    }
}

#[test]
fn a_long_array_is_sorted_in_runs_that_can_be_stopped() {
    let numbers = |step: i64| [Some((0..200_003).map(move |at| Some((at * step % 200_003) as i32)))];
    let [shuffled, sorted] = [7919, 1]
        .map(|step| Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(numbers(step))) as ArrayRef);
    let sort = call(
        "array_sort",
        vec![Expression::column(0, sorted.data_type().clone())],
        sorted.data_type().clone(),
    );
    let shuffled = [shuffled];
    assert_eq!(&evaluate(&sort, &shuffled).unwrap(), &sorted);

    let checks = AtomicUsize::new(0);
    let stop_midway: StopCheck = Arc::new(move || match checks.fetch_add(1, Relaxed) {
        ..5 => Ok(()),
        _ => Err(ErrorKind::Cancelled.with("stopped")),
    });
    assert_eq!(
        stoppable(&stop_midway, || evaluate(&sort, &shuffled)).unwrap_err().kind,
        ErrorKind::Cancelled
    );
}

#[test]
fn a_search_that_looks_ahead_can_be_stopped_and_has_bounded_memory() {
    let extract = |pattern, length| {
        on_column("regexp_extract", &[pattern], Utf8View, &column([Some("a".repeat(length))]))
    };
    assert_eq!(extract("(?=a)(?:a|b)*c", 1_000_000).unwrap_err().kind, ErrorKind::TooComplex);
    let checks = AtomicUsize::new(0);
    let stop_later: StopCheck = Arc::new(move || match checks.fetch_add(1, Relaxed) {
        ..10 => Ok(()),
        _ => Err(ErrorKind::Cancelled.with("stopped")),
    });
    assert_eq!(
        stoppable(&stop_later, || extract("(?=a)(a|aa)+c", 200)).unwrap_err().kind,
        ErrorKind::Cancelled
    );
}
