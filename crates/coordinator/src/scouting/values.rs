//! Scouts for the value of a subquery, as in `WHERE time > (SELECT max(time) ...) - INTERVAL '1 day'`.
//!
//! The subquery runs first, and its row takes its place in the plan, so it still runs just once. The
//! conditions that read it are then followed down to the scans, where they rule out files.

use std::collections::BTreeMap;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use crossdock_expression::{StopCheck, fold, stoppable};
use crossdock_plan::{BinaryOperator, Expression, Join, JoinKind, Query, Relation, Rows, Scan, Side};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::{Files, Scouts, table_of};

/// With fewer there is too little to rule out.
const MIN_SPLITS: usize = 4;

/// They run one after another.
const MAX_SUBQUERIES: usize = 4;

/// Each costs a walk of the whole plan.
const MAX_CONSIDERED: usize = 12;

/// A condition is followed no further once projections have made it this large.
const MAX_CONDITION_SIZE: usize = 64;

/// Constants are folded on one of the coordinator's I/O threads, where no cancel reaches them.
const MAX_FOLDING_TIME: Duration = Duration::from_millis(500);

impl Scouts<'_> {
    pub(super) async fn find_values(&mut self, query: &mut Query) -> Result<()> {
        for _ in 0..MAX_SUBQUERIES {
            let Some((place, subquery)) = folding_briefly(|| self.next_subquery(query)) else { break };
            let root = Relation::Limit { input: Box::new(subquery.clone()), skip: 0, fetch: Some(2) };
            // A second row is an error only if a row of the join's other side comes to meet it, and
            // other readers of a shared relation may want all the rest. So that is left to the plan.
            let Some(rows) = self.ask(root, Files::new()).await?.filter(|rows| rows.num_rows() < 2) else {
                break;
            };
            replace(query, place, Relation::Values(Rows(rows)));
            for scan in folding_briefly(|| narrowed_scans(query, &row_of)) {
                if self.narrowed.get(&scan.source) != Some(&scan) {
                    self.files
                        .insert(scan.source, table_of(&scan, self.tables)?.splits(&scan, Vec::new()).await?);
                    self.narrowed.insert(scan.source, scan);
                }
            }
        }
        Ok(())
    }

    /// The innermost whose value would reach a large scan, and its place among the query's nodes.
    fn next_subquery<'a>(&self, query: &'a Query) -> Option<(usize, &'a Relation)> {
        let joins =
            query.nodes().filter_map(|node| if let Relation::Join(join) = node { Some(join) } else { None });
        let sides = joins.flat_map(|join| {
            [Side::Left, Side::Right].into_iter().filter_map(move |side| {
                let subquery = defined(query, join.side(side));
                let is_scalar =
                    join.kind == JoinKind::Single && join.keys.is_empty() && join.residual.is_none();
                (has_at_most_one_row(subquery) || is_scalar && side == Side::Right).then_some(subquery)
            })
        });
        let stands_alone = |subquery: &&Relation| {
            let is_borrowed =
                |node: &Relation| matches!(node, Relation::Shared { .. } | Relation::PreviousRound { .. });
            let is_flat = !subquery.types().iter().any(DataType::is_nested);
            is_flat && subquery.scans().next().is_some() && !subquery.nodes().any(is_borrowed)
        };
        let subquery =
            sides.filter(stands_alone).take(MAX_CONSIDERED).collect::<Vec<_>>().into_iter().rfind(
                |&subquery| {
                    let any_row = |node: &Relation| {
                        let nulls =
                            || node.types().iter().map(|of| ScalarValue::try_new_null(of).ok()).collect();
                        std::ptr::eq(node, subquery).then(nulls)?
                    };
                    narrowed_scans(query, &any_row)
                        .iter()
                        .any(|scan| self.files[&scan.source].len() >= MIN_SPLITS)
                },
            )?;
        Some((query.nodes().position(|node| std::ptr::eq(node, subquery))?, subquery))
    }
}

/// A constant that takes too long stays unfolded, and so rules out nothing.
fn folding_briefly<T>(work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let check: StopCheck = Arc::new(move || match start.elapsed() < MAX_FOLDING_TIME {
        true => Ok(()),
        false => Err(ErrorKind::TooComplex.with("a constant takes too long to fold")),
    });
    stoppable(&check, work)
}

/// What `relation` computes its columns from.
fn defined<'a>(query: &'a Query, relation: &'a Relation) -> &'a Relation {
    match relation {
        Relation::Shared { id, .. } => defined(query, &query.shared[id.0]),
        Relation::Project { input, .. } => defined(query, input),
        other => other,
    }
}

fn has_at_most_one_row(relation: &Relation) -> bool {
    match relation {
        Relation::Aggregate(aggregate) => aggregate.keys.is_empty(),
        Relation::Sort { limit: Some(1), .. } | Relation::Limit { fetch: Some(1), .. } => true,
        Relation::Project { input, .. } | Relation::Filter { input, .. } => has_at_most_one_row(input),
        _ => false,
    }
}

/// `place` counts in the order of [`Query::nodes`].
fn replace(query: &mut Query, place: usize, replacement: Relation) {
    let mut pending: Vec<_> = query.shared.iter_mut().chain([&mut query.root]).rev().collect();
    for _ in 0..place {
        let inputs = pending.pop().map(Relation::inputs_mut).unwrap_or_default();
        pending.extend(inputs.into_iter().rev());
    }
    *pending.pop().expect("the place is that of a node") = replacement;
}

/// Gives a relation's one row, if that is known.
type RowOf<'a> = &'a dyn Fn(&Relation) -> Option<Vec<ScalarValue>>;

fn row_of(relation: &Relation) -> Option<Vec<ScalarValue>> {
    match relation {
        Relation::Values(Rows(rows)) if rows.num_rows() == 1 => {
            rows.columns().iter().map(|column| ScalarValue::try_from_array(column, 0).ok()).collect()
        }
        _ => None,
    }
}

/// The scans that known rows say something about, each with that added to its filter.
fn narrowed_scans(query: &Query, row_of: RowOf) -> Vec<Scan> {
    let mut descent = Descent { query, row_of, scans: Vec::new() };
    query.shared.iter().chain([&query.root]).for_each(|relation| descent.visit(relation, Vec::new()));
    descent.scans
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
