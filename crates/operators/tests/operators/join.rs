//! Joins against a nested loop, in memory and spilled.

use arrow::datatypes::DataType::{Int32, Int64, Utf8View};
use crossdock_plan::{
    Aggregate, AggregateCall, AggregatePhase, BinaryOperator, Expression, Join, JoinKey, JoinKind, Relation,
    Side,
};
use crossdock_protocol::ErrorKind;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::inputs::{Inputs, PLENTY, assert_same, scan, sorted};
use crate::table::{Cell, Domain, Row, Table, draw_table};

const TINY: usize = 64 << 10;

pub const KINDS: [JoinKind; 8] = {
    use JoinKind::*;
    [Inner, Left, Right, Full, Semi, Anti, Mark, Single]
};

/// Both tables have the key columns first, and then the column that the residual compares.
pub fn join_of(
    left: &Table,
    right: &Table,
    kind: JoinKind,
    build: Side,
    nulls_match: &[bool],
    residual: bool,
) -> Join {
    let compared = nulls_match.len();
    let column = |index| Expression::column(index, left.types[compared].clone());
    let less =
        || Expression::predicate(column(compared), BinaryOperator::Less, column(left.types.len() + compared));
    let key = |(column, &nulls_match)| JoinKey { left: column, right: column, nulls_match };
    let mut join = Join {
        left: scan(0, &left.types),
        right: scan(1, &right.types),
        kind,
        keys: nulls_match.iter().enumerate().map(key).collect(),
        residual: residual.then(less),
        build,
        output: Vec::new(),
    };
    join.output = (0..join.joined_types().len()).collect();
    join
}

/// `None` if a scalar subquery has two rows.
pub fn nested_loop(join: &Join, left: &[Row], right: &[Row]) -> Option<Vec<Row>> {
    let tests: Vec<_> = join.residual.iter().flat_map(Expression::conjuncts).collect();
    let matches = |left: &Row, right: &Row| {
        let equal = |key: &JoinKey| {
            left[key.left] == right[key.right] && (key.nulls_match || left[key.left] != Cell::Null)
        };
        let less = |test: &Expression| {
            let cell = |operand: usize| {
                let column = test.operands[operand].as_column().unwrap();
                left.get(column).unwrap_or_else(|| &right[column - left.len()])
            };
            *cell(0) != Cell::Null && cell(0) < cell(1)
        };
        join.keys.iter().all(equal) && tests.iter().copied().all(less)
    };
    let nulls = |side| vec![Cell::Null; join.side(side).types().len()];
    let (no_left, no_right) = (nulls(Side::Left), nulls(Side::Right));
    let mut rows = Vec::new();
    let mut emit = |left: &[Cell], right: &[Cell]| {
        let cell = |&column: &usize| left.get(column).unwrap_or_else(|| &right[column - left.len()]).clone();
        rows.push(join.output.iter().map(cell).collect());
    };
    for left in left {
        let partners: Vec<_> = right.iter().filter(|right| matches(left, right)).collect();
        match (join.kind, partners.len()) {
            (JoinKind::Single, 2..) => return None,
            (JoinKind::Semi, 1..) | (JoinKind::Anti, 0) => emit(left, &[]),
            (JoinKind::Semi | JoinKind::Anti, _) => {}
            (JoinKind::Mark, count) => emit(left, &[Cell::Boolean(count > 0)]),
            (JoinKind::Left | JoinKind::Full | JoinKind::Single, 0) => emit(left, &no_right),
            _ => partners.iter().for_each(|right| emit(left, right)),
        }
    }
    if matches!(join.kind, JoinKind::Right | JoinKind::Full) {
        right
            .iter()
            .filter(|right| !left.iter().any(|left| matches(left, right)))
            .for_each(|right| emit(&no_left, right));
    }
    Some(sorted(rows))
}

/// Compares two of the columns that a residual sees.
fn less(join: &Join, lesser: usize, greater: usize) -> Expression {
    let types = [join.left.types(), join.right.types()].concat();
    let column = |index: usize| Expression::column(index, types[index].clone());
    Expression::predicate(column(lesser), BinaryOperator::Less, column(greater))
}

pub fn relation(join: Join) -> Relation {
    Relation::Join(Box::new(join))
}

fn check_random_joins(seeds: std::ops::Range<u64>) {
    let mut spills = 0;
    for seed in seeds.clone() {
        let random = &mut StdRng::seed_from_u64(seed);
        let nulls_match: Vec<bool> =
            (0..*[0, 1, 1, 1, 2, 3].choose(random).unwrap()).map(|_| random.random_bool(0.3)).collect();
        let mut domains: Vec<_> = nulls_match.iter().map(|_| Domain::any(3000, random)).collect();
        domains.extend([Domain::of(Int32, 100, random), Domain::any(1000, random)]);
        let mut table = || draw_table(&domains, *[0, 1, 30, 500, 700, 700].choose(random).unwrap(), random);
        let (left, mut right) = (table(), table());
        let kind = KINDS[seed as usize % KINDS.len()];
        if kind == JoinKind::Single && random.random_bool(0.7) {
            right.rows.sort();
            right.rows.dedup_by(|row, before| row[..nulls_match.len()] == before[..nulls_match.len()]);
        }
        let mut join = join_of(&left, &right, kind, Side::Left, &nulls_match, random.random());
        if let Some(first) = join.residual.take() {
            let (width, any) = (left.types.len(), left.types.len() - 1);
            let others = [(width + any, any), (any, width + any), (width + any - 1, any - 1)];
            let second = others.choose(random).filter(|_| random.random_bool(0.7));
            let second = second.map(|&(lesser, greater)| less(&join, lesser, greater));
            join.residual = Expression::all_of([first].into_iter().chain(second));
        }
        let last = join.output.len() - 1;
        join.output
            .retain(|&column| column == last || column == left.types.len() - 1 || random.random_bool(0.3));
        let expected = nested_loop(&join, &left.rows, &right.rows);
        let inputs = Inputs::new(vec![left.batches(200, random), right.batches(200, random)]);
        for (build, memory_bytes) in
            [(Side::Left, PLENTY), (Side::Right, PLENTY), (Side::Left, TINY / 2), (Side::Right, TINY / 2)]
        {
            let case = format!("seed {seed}, building {build:?} in {memory_bytes} bytes");
            match (inputs.run(&relation(Join { build, ..join.clone() }), memory_bytes), &expected) {
                (Ok(outcome), Some(expected)) => {
                    assert!(memory_bytes < PLENTY || outcome.spilled_bytes == 0, "{case}");
                    spills += u64::from(outcome.spilled_bytes > 0);
                    assert_same(&sorted(outcome.rows), expected, &case);
                }
                (outcome, _) => {
                    let error =
                        outcome.err().unwrap_or_else(|| panic!("{case}: a second match went unnoticed"));
                    assert!(expected.is_none() && error.kind == ErrorKind::Cardinality, "{case}: {error}");
                }
            }
        }
    }
    assert!(spills > (seeds.end - seeds.start) / 2, "only {spills} runs spilled");
}

#[test]
fn random_joins_equal_a_nested_loop() {
    std::thread::scope(|scope| {
        (0..4).for_each(|part| drop(scope.spawn(move || check_random_joins(part * 120..part * 120 + 120))))
    });
}

/// Rows of a key, a number for the residual, and some text.
fn keyed(rows: usize, key: impl Fn(usize) -> Cell) -> Table {
    let row =
        |number| vec![key(number), Cell::of(number), Cell::Text(format!("the text of row {number}").into())];
    Table { types: vec![Int64, Int64, Utf8View], rows: (0..rows).map(row).collect() }
}

fn inputs_of(tables: &[&Table]) -> std::sync::Arc<Inputs> {
    let random = &mut StdRng::seed_from_u64(1);
    Inputs::new(tables.iter().map(|table| table.batches(4000, random)).collect())
}

#[test]
fn partitions_that_are_still_too_large_are_partitioned_again() {
    let (left, right) =
        (keyed(60_000, |row| Cell::of(row * 7919)), keyed(60_000, |row| Cell::of(row * 2 * 7919)));
    let inputs = inputs_of(&[&left, &right]);
    let plan = relation(join_of(&left, &right, JoinKind::Full, Side::Right, &[false], false));
    let [unspilled, once, twice] = [PLENTY, 16 * TINY, TINY].map(|bytes| inputs.run(&plan, bytes).unwrap());
    assert!(once.spilled_bytes > 0 && twice.spilled_bytes > 3 * once.spilled_bytes / 2);
    let expected = sorted(unspilled.rows);
    assert_eq!(expected.len(), 90_000);
    assert_same(&sorted(once.rows), &expected, "one level");
    assert_same(&sorted(twice.rows), &expected, "two levels");
}

#[test]
fn a_key_that_is_hot_on_both_sides_is_joined_in_chunks() {
    let hot = |row: usize| Cell::of(if row.is_multiple_of(10) { row } else { 0 });
    let (mut left, right) = (keyed(2000, hot), keyed(2100, hot));
    // So few pairs pass the residual that most rows match in one chunk only, or in none.
    left.rows.iter_mut().zip(2050..).for_each(|(row, number)| row[1] = Cell::of(number));
    let inputs = inputs_of(&[&left, &right]);
    for kind in &KINDS[..7] {
        for build in [Side::Left, Side::Right] {
            let join = join_of(&left, &right, *kind, build, &[false], true);
            let outcome = inputs.run(&relation(join.clone()), TINY).unwrap();
            assert!(outcome.spilled_bytes > 0);
            let expected = nested_loop(&join, &left.rows, &right.rows).unwrap();
            assert_same(&sorted(outcome.rows), &expected, &format!("{kind:?}, building {build:?}"));
        }
    }
}

#[test]
fn a_second_match_in_a_later_chunk_is_an_error() {
    let (mut left, mut right) = (keyed(4000, |_| Cell::of(0)), keyed(3000, |_| Cell::of(0)));
    left.rows.iter_mut().for_each(|row| row[1] = Cell::of(5000));
    right.rows[0][1] = Cell::of(5001);
    let plan = relation(join_of(&left, &right, JoinKind::Single, Side::Right, &[false], true));
    let outcome = inputs_of(&[&left, &right]).run(&plan, TINY).unwrap();
    assert!(outcome.rows.len() == 4000 && outcome.spilled_bytes > 0);
    right.rows[2999][1] = Cell::of(5001);
    assert_eq!(inputs_of(&[&left, &right]).run(&plan, TINY).err().unwrap().kind, ErrorKind::Cardinality);
}

/// Listing every pair would take ninety billion steps.
#[test]
fn a_semi_join_passes_over_rows_that_have_matched() {
    let (left, mut right) = (keyed(300_000, |_| Cell::of(0)), keyed(300_000, |_| Cell::of(0)));
    right.rows.iter_mut().step_by(5).for_each(|row| row[1] = Cell::of(400_000));
    let inputs = inputs_of(&[&left, &right]);
    for (build, residual) in
        [(Side::Left, true), (Side::Right, true), (Side::Left, false), (Side::Right, false)]
    {
        let join =
            Join { output: vec![], ..join_of(&left, &right, JoinKind::Semi, build, &[false], residual) };
        assert_eq!(inputs.run(&relation(join), PLENTY).unwrap().rows.len(), 300_000);
    }
}

/// Points on the left and intervals on the right. Trying every pair would take forty billion steps.
#[test]
fn a_join_on_a_range_searches_even_past_a_long_interval() {
    const ROWS: usize = 200_000;
    let table = |row: &dyn Fn(usize) -> [usize; 2]| Table {
        types: vec![Int64, Int64],
        rows: (0..ROWS).map(|number| row(number * 7919 % ROWS).map(Cell::of).to_vec()).collect(),
    };
    let points = table(&|number| [0, 2 * number + 1]);
    // One interval holds the first half of the points. Of the others, every fourth holds one.
    let end = |number: usize| if number == 0 { ROWS } else { 2 * number + 2 * usize::from(number % 4 == 1) };
    let intervals = table(&|number| [2 * number, end(number)]);
    let inputs = inputs_of(&[&points, &intervals]);
    let (pairs, matched) = (ROWS / 2 + ROWS / 4, ROWS / 2 + ROWS / 8);
    let kinds =
        [(JoinKind::Inner, pairs), (JoinKind::Left, pairs + ROWS - matched), (JoinKind::Semi, matched)];
    for (kind, expected) in kinds {
        for (build, memory_bytes) in [(Side::Left, PLENTY), (Side::Right, PLENTY), (Side::Right, 100 * TINY)]
        {
            let mut join = Join { output: vec![], ..join_of(&points, &intervals, kind, build, &[], false) };
            join.residual = Expression::all_of([less(&join, 2, 1), less(&join, 1, 3)]);
            let outcome = inputs.run(&relation(join), memory_bytes).unwrap();
            assert_eq!((outcome.rows.len(), outcome.spilled_bytes > 0), (expected, memory_bytes < PLENTY));
        }
    }
}

#[test]
fn an_empty_build_side_leaves_the_probe_side_unread_unless_it_is_kept() {
    let (left, right) = (keyed(100, Cell::of), keyed(0, Cell::of));
    let inputs = inputs_of(&[&left, &right]);
    for kind in KINDS {
        let outcome =
            inputs.run(&relation(join_of(&left, &right, kind, Side::Right, &[true], false)), PLENTY).unwrap();
        let expected = if kind.keeps_unmatched(Side::Left) { 100 } else { 0 };
        assert_eq!((outcome.rows_read[0], outcome.rows.len()), (expected, expected), "{kind:?}");
    }
}

#[test]
fn a_selective_build_side_filters_the_scan_of_the_probe_side() {
    for spread in [1, 1_000_000_007] {
        let (left, right) =
            (keyed(50_000, |row| Cell::of(row * spread)), keyed(500, |row| Cell::of(row * 100 * spread)));
        let plan = relation(join_of(&left, &right, JoinKind::Inner, Side::Right, &[false], false));
        let outcome = inputs_of(&[&left, &right]).run(&plan, PLENTY).unwrap();
        assert_eq!(outcome.rows.len(), 500);
        assert!(outcome.rows_read[0] < 2000, "{} rows were read", outcome.rows_read[0]);
    }
}

#[test]
fn key_filters_pass_through_a_lower_join_without_changing_the_result() {
    let first = keyed(300, |row| if row.is_multiple_of(50) { Cell::Null } else { Cell::of(row) });
    let (second, third) = (keyed(200, |row| Cell::of(row * 2)), keyed(20, |row| Cell::of(row * 15)));
    let inputs = inputs_of(&[&first, &second, &third]);
    let mut filtered = 0;
    for (lower_kind, upper_kind) in
        KINDS.into_iter().flat_map(|lower| KINDS[..7].iter().map(move |upper| (lower, *upper)))
    {
        for (build, column) in [(Side::Left, 0), (Side::Right, 0), (Side::Left, 3), (Side::Right, 3)] {
            let lower = join_of(&first, &second, lower_kind, build, &[false], false);
            let middle = Table {
                types: lower.joined_types(),
                rows: nested_loop(&lower, &first.rows, &second.rows).unwrap(),
            };
            if middle.types.get(column) != Some(&Int64) {
                continue;
            }
            let mut upper = join_of(&middle, &third, upper_kind, Side::Right, &[false], false);
            (upper.left, upper.right, upper.keys[0].left) = (relation(lower), scan(2, &third.types), column);
            let expected = nested_loop(&upper, &middle.rows, &third.rows).unwrap();
            let outcome = inputs.run(&relation(upper), PLENTY).unwrap();
            filtered += usize::from(outcome.rows_read[column / 3] <= 20);
            assert_same(&sorted(outcome.rows), &expected, &format!("{lower_kind:?} below {upper_kind:?}"));
        }
    }
    assert!(filtered > 30, "{filtered} scans were filtered");
}

/// The aggregate remembers groups by build row. A projection in between keeps it from doing so.
#[test]
fn grouping_by_build_columns_gives_the_same_groups_however_it_is_done() {
    let left = keyed(60_000, |row| Cell::of(row * 31 % 6100 / 2 + row / 20));
    let mut right = keyed(6000, |row| Cell::of(row + row % 2));
    right.rows.iter_mut().zip(0..).for_each(|(row, number)| row[1] = Cell::of(number % 2500));
    let inputs = inputs_of(&[&left, &right]);
    let arguments = vec![Expression::column(1, Int64)];
    let function = "sum".into();
    let sum =
        AggregateCall { function, arguments, filter: None, distinct: false, order: vec![], data_type: Int64 };
    let grouped = |input| {
        let aggregate =
            Aggregate { input, keys: vec![4], calls: vec![sum.clone()], phase: AggregatePhase::Complete };
        Relation::Aggregate(Box::new(aggregate))
    };
    for kind in [JoinKind::Inner, JoinKind::Full] {
        let join = relation(join_of(&left, &right, kind, Side::Right, &[false], false));
        let columns =
            join.types().into_iter().enumerate().map(|(index, of)| Expression::column(index, of)).collect();
        let hidden = grouped(Relation::Project { input: Box::new(join.clone()), columns });
        let expected = sorted(inputs.run(&hidden, PLENTY).unwrap().rows);
        let mut spills = 0;
        for memory_bytes in [PLENTY, 16 * TINY, 14 * TINY, 12 * TINY, 4 * TINY] {
            let outcome = inputs.run(&grouped(join.clone()), memory_bytes).unwrap();
            spills += usize::from(outcome.spilled_bytes > 0);
            assert_same(&sorted(outcome.rows), &expected, &format!("{kind:?} in {memory_bytes} bytes"));
        }
        assert!(spills > 0);
    }
}

#[test]
fn a_few_rows_without_a_partner_do_not_disturb_the_others() {
    let random = &mut StdRng::seed_from_u64(5);
    let keys = Domain { data_type: Int64, distinct: 300, wide: true, null_share: 0.02, hot_share: 0.0 };
    let domains: Vec<_> = [keys].into_iter().chain((0..24).map(|_| Domain::any(1000, random))).collect();
    let (left, mut right) = (draw_table(&domains, 2000, random), draw_table(&domains, 1000, random));
    right.rows.sort();
    right.rows.dedup_by(|row, before| row[0] == before[0]);
    let inputs = inputs_of(&[&left, &right]);
    for kind in [JoinKind::Inner, JoinKind::Full] {
        let join = join_of(&left, &right, kind, Side::Right, &[false], false);
        let expected = nested_loop(&join, &left.rows, &right.rows).unwrap();
        assert_same(
            &sorted(inputs.run(&relation(join), PLENTY).unwrap().rows),
            &expected,
            &format!("{kind:?}"),
        );
    }
}

#[test]
fn null_keys_go_to_disk_only_if_they_are_kept() {
    let table = keyed(20_000, |row| if row < 10 { Cell::of(row) } else { Cell::Null });
    let inputs = inputs_of(&[&table, &table]);
    let run = |kind| {
        inputs.run(&relation(join_of(&table, &table, kind, Side::Right, &[false], false)), TINY).unwrap()
    };
    let (inner, full) = (run(JoinKind::Inner), run(JoinKind::Full));
    assert_eq!((inner.rows.len(), full.rows.len()), (10, 39_990));
    assert!(inner.spilled_bytes > 0 && inner.spilled_bytes < full.spilled_bytes / 50);
}
