//! Turns a join on `a = b OR c = d`, which has no key, into one join on each alternative.
//!
//! A pair is made by the first alternative that it passes, so none is made twice. This comes after
//! the joins are ordered, when it is known which of them have found no other key.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind, SharedId, Side};
use itertools::Itertools;

use super::estimate::is_cheap;
use crate::tree::{Column, Node, Operator, Output, Scalar, Source, Tree, scalar};

/// Each reads both sides once more.
const MAX_ALTERNATIVES: usize = 8;

/// Trying every pair is cheaper if one side has fewer rows.
const MIN_ROWS: u64 = 10;

pub fn split_joins(tree: &mut Tree) {
    let split_all = |node: Node, tree: &mut Tree| {
        node.rewrite(&mut |node| match alternatives_of(&node) {
            Some(alternatives) => Splitter { tree, alternatives }.split(node),
            None => node,
        })
    };
    for SharedId(index) in super::sharing::readers_first(tree) {
        tree.shared[index].output.node = split_all(tree.shared[index].output.node.take(), tree);
    }
    tree.root.node = split_all(tree.root.node.take(), tree);
}

/// The conditions of one of the joins that stand for the whole.
struct Alternative {
    /// The term of the `OR`, which has a key.
    own: Expression,
    /// What the join asks besides the `OR`.
    common: Vec<Expression>,
}

fn alternatives_of(node: &Node) -> Option<Vec<Alternative>> {
    let Operator::Join { kind, conditions, .. } = &node.operator else { return None };
    if !conditions
        .iter()
        .any(|test| matches!(test.kind, ExpressionKind::Binary(BinaryOperator::Or) | ExpressionKind::InList))
    {
        return None;
    }
    let left = node.inputs[0].defined();
    let has_key = |test: &Expression| test.conjuncts().iter().any(|term| term.as_join_key(&left).is_some());
    if *kind == JoinKind::Single || conditions.iter().any(|test| has_key(test) || test.is_volatile()) {
        return None;
    }
    let (chosen, terms) = (conditions.iter().map(terms_of).enumerate())
        .find(|(_, terms)| terms.len() <= MAX_ALTERNATIVES && terms.iter().all(has_key))?;
    let suits = |side: &Node| !is_tiny(side) && (is_cheap(side) || side.can_be_shared());
    let common = [&conditions[..chosen], &conditions[chosen + 1..]].concat();
    let alternatives = terms.into_iter().map(|own| Alternative { own, common: common.clone() });
    node.inputs.iter().all(suits).then(|| alternatives.collect())
}

fn terms_of(test: &Expression) -> Vec<Expression> {
    match (&test.kind, test.operands.as_slice()) {
        (ExpressionKind::Binary(BinaryOperator::Or), terms) => terms.iter().flat_map(terms_of).collect(),
        (ExpressionKind::InList, [value, list @ ..])
            if list.iter().all(|item| item.data_type == value.data_type) =>
        {
            list.iter().map(|item| scalar::equal(value.clone(), item.clone())).collect()
        }
        _ => vec![test.clone()],
    }
}

fn is_tiny(node: &Node) -> bool {
    match &node.operator {
        Operator::Read { source: Source::Table(table), .. } => table.statistics.rows < MIN_ROWS,
        Operator::Read { source: Source::Rows(rows), .. } => (rows.num_rows() as u64) < MIN_ROWS,
        Operator::Filter(_) | Operator::Map(_) => is_tiny(&node.inputs[0]),
        _ => node.has_exactly_one_row(),
    }
}

/// One side of the join, in a form that gives the same rows each time that it is copied.
struct Input {
    rows: Output,
    /// What the conditions, and the operators above the join, call its columns.
    names: Vec<Column>,
}

struct Splitter<'a> {
    tree: &'a mut Tree,
    alternatives: Vec<Alternative>,
}

impl Splitter<'_> {
    fn split(mut self, join: Node) -> Node {
        let (Operator::Join { kind, mark, .. }, [left, right]) = join.into_parts() else {
            unreachable!("only joins have alternatives");
        };
        let right = self.repeatable(right);
        if kind == JoinKind::Anti {
            return self.unmatched(Output { node: left, columns: Vec::new() }, &[], &right);
        }
        if matches!(kind, JoinKind::Semi | JoinKind::Mark) {
            let (marked, has_match) = self.marked(left, &right);
            return match mark {
                Some(mark) => marked.map(vec![(mark, has_match)]),
                None => marked.filter(vec![has_match]),
            };
        }
        let left = self.repeatable(left);
        let names = [&left.names[..], &right.names].concat();
        let mut parts: Vec<_> =
            (0..self.alternatives.len()).map(|index| self.pairs(index, &left, &right)).collect();
        if kind != JoinKind::Inner {
            parts.push(self.padded(&left, &right, &names));
        }
        if kind == JoinKind::Full {
            parts.push(self.padded(&right, &left, &names));
        }
        let sources = |position: usize| parts.iter().map(|part| part.columns[position]).collect();
        let columns = names.iter().enumerate().map(|(position, &name)| (name, sources(position))).collect();
        Node { operator: Operator::Union(columns), inputs: parts.into_iter().map(|part| part.node).collect() }
    }

    fn repeatable(&mut self, node: Node) -> Input {
        let names = node.visible();
        let mut rows = Output { node, columns: names.clone() };
        if !is_cheap(&rows.node) {
            let definition = rows.copy(&mut self.tree.columns);
            let id = self.tree.share(definition, true);
            rows = self.tree.read_shared(id);
        }
        Input { rows, names }
    }

    /// The pairs that pass that alternative and none before it.
    fn pairs(&mut self, index: usize, left: &Input, right: &Input) -> Output {
        let [left_copy, right_copy] = [left, right].map(|side| side.rows.copy(&mut self.tree.columns));
        let columns = [left_copy.columns, right_copy.columns].concat();
        let fails = |earlier: &Alternative| {
            Expression::predicate(earlier.own.clone(), BinaryOperator::IsDistinctFrom, scalar::boolean(true))
        };
        let conditions =
            self.alternatives[index].conditions().chain(self.alternatives[..index].iter().map(fails));
        let conditions = renamed(conditions, &[&left.names[..], &right.names].concat(), &columns);
        Output { node: left_copy.node.join(JoinKind::Inner, right_copy.node, conditions), columns }
    }

    /// The rows of `kept` that match nothing, with nulls for the rest of `names`.
    fn padded(&mut self, kept: &Input, other: &Input, names: &[Column]) -> Output {
        let copy = kept.rows.copy(&mut self.tree.columns);
        let value = |name: &Column| match kept.names.iter().position(|own| own == name) {
            Some(position) => self.tree.columns.value(copy.columns[position]),
            None => scalar::null(self.tree.columns.type_of(*name)),
        };
        let values: Vec<_> = names.iter().map(value).collect();
        let unmatched = self.unmatched(copy, &kept.names, other);
        self.tree.columns.project(unmatched, values)
    }

    /// `names` are what the conditions call the columns of `kept`.
    fn unmatched(&mut self, kept: Output, names: &[Column], other: &Input) -> Node {
        let names = [names, &other.names].concat();
        self.alternatives.iter().fold(kept.node, |node, alternative| {
            let copy = other.rows.copy(&mut self.tree.columns);
            let conditions =
                renamed(alternative.conditions(), &names, &[&kept.columns[..], &copy.columns].concat());
            node.join(JoinKind::Anti, copy.node, conditions)
        })
    }

    /// `left` with a mark for each alternative, and the test for any of them.
    fn marked(&mut self, mut left: Node, right: &Input) -> (Node, Expression) {
        let mut marks = Vec::new();
        for alternative in &self.alternatives {
            let copy = right.rows.copy(&mut self.tree.columns);
            let conditions = renamed(alternative.conditions(), &right.names, &copy.columns);
            let mark = self.tree.columns.add(DataType::Boolean);
            marks.push(self.tree.columns.value(mark));
            let operator =
                Operator::Join { kind: JoinKind::Mark, conditions, mark: Some(mark), build: Side::Right };
            left = Node { operator, inputs: vec![left, copy.node] };
        }
        (left, scalar::any(marks))
    }
}

impl Alternative {
    fn conditions(&self) -> impl Iterator<Item = Expression> {
        self.own.conjuncts().into_iter().chain(&self.common).cloned()
    }
}

fn renamed(conditions: impl Iterator<Item = Expression>, from: &[Column], to: &[Column]) -> Vec<Expression> {
    let names = from.iter().copied().zip(to.iter().copied()).collect();
    conditions.update(|condition| condition.rename(&names)).collect()
}
