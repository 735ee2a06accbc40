//! A Bloom filter that crosses stages, for keys that are too many to broadcast.
//!
//! The filter is a small table with a row for each of its words. An aggregation builds it, an ordinary
//! exchange broadcasts it, and a semi join on the word's number tests it. So it is built in parallel, and
//! is as fault-tolerant as any other stage's output.

use arrow::datatypes::DataType::Int64;
use crossdock_expression::{BLOOM_BITS, BLOOM_PLACE, BLOOM_WORD};
use crossdock_plan::{
    Aggregate, AggregateCall, AggregatePhase, BinaryOperator, Expression, ExpressionKind, Join, JoinKey,
    JoinKind, Relation, Side,
};

/// With three bits for each key, about one absent key in twenty passes.
const KEYS_PER_WORD: f64 = 8.0;

/// A word and its number.
pub(super) const BYTES_PER_WORD: u64 = 16;

pub(super) fn words_for(keys: f64) -> u64 {
    (keys / KEYS_PER_WORD) as u64 + 1
}

/// Drops most of the rows of `input` whose `columns` are not among the `key_columns` of `keys`.
pub(super) fn filtered(
    input: Relation,
    columns: &[usize],
    keys: Relation,
    key_columns: &[usize],
    words: u64,
) -> Relation {
    let bit_or = AggregateCall {
        function: "bit_or".to_owned(),
        arguments: vec![Expression::column(1, Int64)],
        filter: None,
        distinct: false,
        order: Vec::new(),
        data_type: Int64,
    };
    let places =
        Relation::Project { columns: word_and_bits(&keys, key_columns, words).into(), input: Box::new(keys) };
    let filter =
        Aggregate { input: places, keys: vec![0], calls: vec![bit_or], phase: AggregatePhase::Complete };

    let own =
        input.types().into_iter().enumerate().map(|(index, data_type)| Expression::column(index, data_type));
    let width = own.len();
    let with_places = own.chain(word_and_bits(&input, columns, words)).collect();
    let wanted_bits = Expression::column(width + 1, Int64);
    let found_bits = Expression {
        kind: ExpressionKind::Binary(BinaryOperator::BitwiseAnd),
        operands: vec![wanted_bits.clone(), Expression::column(width + 3, Int64)],
        data_type: Int64,
    };
    Relation::Join(Box::new(Join {
        left: Relation::Project { input: Box::new(input), columns: with_places },
        right: Relation::Aggregate(Box::new(filter)),
        kind: JoinKind::Semi,
        keys: vec![JoinKey { left: width, right: 0, nulls_match: false }],
        residual: Some(Expression::predicate(found_bits, BinaryOperator::Equal, wanted_bits)),
        build: Side::Right,
        output: (0..width).collect(),
    }))
}

fn word_and_bits(relation: &Relation, columns: &[usize], words: u64) -> [Expression; 2] {
    let call = |function: &str, operands| Expression {
        kind: ExpressionKind::Call { function: function.to_owned(), volatile: false },
        operands,
        data_type: Int64,
    };
    let types = relation.types();
    let keys = columns.iter().map(|&column| Expression::column(column, types[column].clone()));
    let place =
        call(BLOOM_PLACE, [Expression::literal((words as i64).into())].into_iter().chain(keys).collect());
    [BLOOM_WORD, BLOOM_BITS].map(|function| call(function, vec![place.clone()]))
}
