//! Follows the conditions that read a known row down the plan, to the scans that they say something about.
//!
//! The plan itself keeps its conditions and is not changed. What is found here serves only to rule out files.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use crossdock_expression::fold;
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, Join, JoinKind, Query, Relation, Scan, Side, UnaryOperator,
};
use datafusion_common::ScalarValue;

/// A condition is followed no further once projections have made it this large.
const MAX_CONDITION_SIZE: usize = 64;

/// Gives a relation's one row, if that is known.
type RowOf<'a> = &'a dyn Fn(&Relation) -> Option<Vec<ScalarValue>>;

/// The scans that known rows say something about, each with that added to its filter.
pub(super) fn narrowed_scans(query: &Query, row_of: RowOf) -> Vec<Scan> {
    let mut descent = Descent { query, row_of, scans: Vec::new() };
    query.shared.iter().chain([&query.root]).for_each(|relation| descent.visit(relation, Vec::new()));
    descent.scans
}

/// The scans that a column of `relation` is copied from, each with its column there. If rows of `relation`
/// may be dropped by the value of that column, then so may rows of those scans.
pub(super) fn scanned_columns(query: &Query, relation: &Relation, column: usize) -> Vec<(Scan, usize)> {
    // Any test of the column will do to find that out.
    let operand = Expression::column(column, relation.types().swap_remove(column));
    let kind = ExpressionKind::Unary(UnaryOperator::IsNotNull);
    let test = Expression { kind, operands: vec![operand], data_type: DataType::Boolean };
    let mut descent = Descent { query, row_of: &|_| None, scans: Vec::new() };
    descent.visit(relation, vec![Condition { test: test.clone(), is_new: true }]);
    let tested_column = |narrowed: &Scan| {
        let added = *narrowed.filter.as_ref()?.conjuncts().last()?;
        let original = query.scans().find(|scan| scan.source == narrowed.source)?;
        let is_ours = added.kind == test.kind && narrowed.filter != original.filter;
        Some((original.clone(), added.operands.first().filter(|_| is_ours)?.as_column()?))
    };
    descent.scans.iter().filter_map(tested_column).collect()
}

/// What `relation` computes its columns from.
pub(super) fn defined<'a>(query: &'a Query, relation: &'a Relation) -> &'a Relation {
    match relation {
        Relation::Shared { id, .. } => defined(query, &query.shared[id.0]),
        Relation::Project { input, .. } => defined(query, input),
        other => other,
    }
}

struct Descent<'a> {
    query: &'a Query,
    row_of: RowOf<'a>,
    scans: Vec<Scan>,
}

/// Rows of a relation that fail this make no difference to the result.
#[derive(Clone)]
struct Condition {
    test: Expression,
    /// Whether a known row went into it. The optimiser has already moved the others as far as they go.
    is_new: bool,
}

impl Condition {
    fn all_in(predicate: &Expression) -> impl Iterator<Item = Self> {
        predicate.conjuncts().into_iter().map(|test| Self { test: test.clone(), is_new: false })
    }

    /// `None` if it reads a column for which there is no value.
    fn over(&self, value_of: &impl Fn(usize) -> Option<Expression>) -> Option<Self> {
        if size(&self.test) > MAX_CONDITION_SIZE
            || self.test.columns().into_iter().any(|read| value_of(read).is_none())
        {
            return None;
        }
        let test = self.test.with_columns_replaced(&|column, _| value_of(column).expect("all have a value"));
        Some(Self { test, ..*self }).filter(|moved| !moved.test.is_volatile())
    }
}

fn size(expression: &Expression) -> usize {
    1 + expression.operands.iter().map(size).sum::<usize>()
}

fn all_over(conditions: &[Condition], value_of: impl Fn(usize) -> Option<Expression>) -> Vec<Condition> {
    conditions.iter().filter_map(|condition| condition.over(&value_of)).collect()
}

/// For an operator whose columns are copies of these of its input's.
fn all_moved(conditions: &[Condition], origins: &[usize], types: Vec<DataType>) -> Vec<Condition> {
    all_over(conditions, |column| Some(Expression::column(*origins.get(column)?, types[column].clone())))
}

impl Descent<'_> {
    fn visit(&mut self, relation: &Relation, mut above: Vec<Condition>) {
        match relation {
            Relation::Scan(scan) => {
                above.retain(|condition| condition.is_new && !condition.test.columns().is_empty());
                let tests = all_moved(&above, &scan.output, relation.types());
                let tests = tests.iter().map(|condition| fold(&condition.test));
                if let Some(new) = Expression::all_of(tests) {
                    let filter = Expression::all_of(scan.filter.clone().into_iter().chain([new]));
                    self.scans.push(Scan { filter, ..scan.clone() });
                }
            }
            Relation::Filter { input, predicate } => {
                above.extend(Condition::all_in(predicate));
                self.visit(input, above);
            }
            Relation::Project { input, columns } => {
                self.visit(input, all_over(&above, |column| Some(columns[column].clone())))
            }
            Relation::Aggregate(aggregate) if !aggregate.keys.is_empty() => {
                self.visit(&aggregate.input, all_moved(&above, &aggregate.keys, relation.types()))
            }
            Relation::Barrier { input, open } => {
                above.retain(|condition| condition.test.columns().iter().all(|column| open.contains(column)));
                self.visit(input, above);
            }
            Relation::Union(inputs) => inputs.iter().for_each(|input| self.visit(input, above.clone())),
            Relation::Join(join) => {
                let above = all_moved(&above, &join.output, relation.types());
                for side in [Side::Left, Side::Right] {
                    self.visit(join.side(side), self.conditions_on(join, side, &above));
                }
            }
            _ => relation.inputs().into_iter().for_each(|input| self.visit(input, Vec::new())),
        }
    }

    /// The columns that have a known value in every row. The join order may well have attached a
    /// subquery to some small table before it meets the large one.
    fn constants(&self, relation: &Relation) -> BTreeMap<usize, Expression> {
        if let Some(row) = (self.row_of)(relation) {
            return row.into_iter().map(Expression::literal).enumerate().collect();
        }
        match relation {
            Relation::Shared { id, .. } => {
                let shared = &self.query.shared[id.0];
                if self.is_one_known_row(shared) { self.constants(shared) } else { BTreeMap::new() }
            }
            Relation::Filter { input, .. } => self.constants(input),
            Relation::Project { input, columns } => {
                let below = self.constants(input);
                let value = |(position, column): (usize, &Expression)| {
                    let known = |read, of: &DataType| {
                        below.get(&read).cloned().unwrap_or(Expression::column(read, of.clone()))
                    };
                    let value = fold(&column.with_columns_replaced(&known));
                    value.as_literal().is_some().then_some((position, value))
                };
                columns.iter().enumerate().filter(|_| !below.is_empty()).filter_map(value).collect()
            }
            Relation::Join(join) if join.kind == JoinKind::Inner => {
                let (mut joined, right) = (self.constants(&join.left), self.constants(&join.right));
                joined.extend(
                    right.into_iter().map(|(column, value)| (join.left.types().len() + column, value)),
                );
                let output = join.output.iter().enumerate();
                output
                    .filter_map(|(position, column)| Some((position, joined.get(column)?.clone())))
                    .collect()
            }
            _ => BTreeMap::new(),
        }
    }

    fn is_one_known_row(&self, relation: &Relation) -> bool {
        (self.row_of)(defined(self.query, relation)).is_some()
    }

    /// `above` is over the joined columns.
    fn conditions_on(&self, join: &Join, side: Side, above: &[Condition]) -> Vec<Condition> {
        let (left_width, types) = (join.left.types().len(), [join.left.types(), join.right.types()].concat());
        let own = if side == Side::Left { 0..left_width } else { left_width..types.len() };
        let of_own = |column: usize| {
            own.contains(&column).then(|| Expression::column(column - own.start, types[column].clone()))
        };
        let constants = self.constants(join.side(side.other()));
        let of_either = |column: usize| {
            let other = if side == Side::Left { column.checked_sub(left_width) } else { Some(column) };
            of_own(column).or_else(|| constants.get(&other?).cloned())
        };
        let with_row = |condition: &Condition| {
            condition
                .over(&of_own)
                .or_else(|| Some(Condition { is_new: true, ..condition.over(&of_either)? }))
        };
        let always_matches =
            join.keys.is_empty() && join.residual.is_none() && self.is_one_known_row(&join.right);
        let mut conditions = match (join.kind, side) {
            (JoinKind::Inner, _) => above.iter().filter_map(with_row).collect(),
            (JoinKind::Left | JoinKind::Single, Side::Left) if always_matches => {
                above.iter().filter_map(with_row).collect()
            }
            (JoinKind::Full, _) | (_, Side::Right) | (JoinKind::Right, _) => Vec::new(),
            _ => all_over(above, of_own),
        };
        if !join.kind.keeps_unmatched(side) {
            let column = |index: usize| Expression::column(index, types[index].clone());
            let keys = join.keys.iter().filter(|key| !key.nulls_match).map(|key| Condition {
                test: Expression::predicate(
                    column(key.left),
                    BinaryOperator::Equal,
                    column(left_width + key.right),
                ),
                is_new: false,
            });
            let asked = keys.chain(join.residual.iter().flat_map(Condition::all_in));
            conditions.extend(asked.filter_map(|condition| with_row(&condition)));
        }
        conditions
    }
}
