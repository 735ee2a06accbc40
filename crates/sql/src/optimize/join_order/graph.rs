//! The inputs of a region of joins, and the conditions between them.

use arrow::datatypes::DataType;
use crossdock_plan::cardinality::KeySide;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind};
use itertools::Itertools;

use super::search::{Plan, Shape};
use super::smaller_side;
use crate::optimize::estimate::Estimator;
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, Source, scalar};

/// A set of inputs, one bit for each.
pub type Inputs = u64;
pub const MAX_INPUTS: usize = Inputs::BITS as usize;

pub fn contains(set: Inputs, subset: Inputs) -> bool {
    subset & !set == 0
}

pub struct Input {
    pub node: Node,
    pub rows: f64,
    /// How many its rows carry into the joins. One that a filter tests is taken to be wanted for that alone.
    pub strings: usize,
    pub columns: ColumnSet,
    /// `None` for an input of an inner join.
    pub attachment: Option<Attachment>,
    /// The other inputs that the attachment's conditions read.
    pub requires: Inputs,
}

/// How the right side of a join that is not inner joins the rest.
pub struct Attachment {
    pub kind: JoinKind,
    pub conditions: Vec<Expression>,
    pub mark: Option<Column>,
}

impl Input {
    pub fn new(node: Node, rows: f64, attachment: Option<Attachment>, all: &Columns) -> Self {
        let filters = node.nodes().filter(|node| matches!(node.operator, Operator::Filter(_)));
        let tested: ColumnSet = filters.flat_map(|filter| filter.operator.reads()).collect();
        let is_carried =
            |column: &Column| *all.type_of(*column) == DataType::Utf8View && !tested.contains(column);
        let strings = node.visible().into_iter().filter(is_carried).count();
        let mut columns = node.defined();
        columns.extend(attachment.as_ref().and_then(|attachment| attachment.mark));
        Self { node, rows, strings, columns, attachment, requires: 0 }
    }
}

/// A value of one input that must equal the other members of its class.
pub struct Member {
    pub input: usize,
    pub value: Expression,
    pub side: KeySide,
}

/// Values that are all equal, so that any two of their inputs can be joined directly. The member
/// with the fewest distinct values is first.
pub struct Class {
    pub members: Vec<Member>,
    pub inputs: Inputs,
}

impl Class {
    fn member_in(&self, inputs: Inputs) -> Option<&Member> {
        self.members.iter().find(|member| contains(inputs, 1 << member.input))
    }

    pub fn link(&self, left: Inputs, right: Inputs) -> Option<(&Member, &Member)> {
        self.member_in(left).zip(self.member_in(right))
    }
}

/// Any other condition. It applies as soon as the inputs that it reads are together.
pub struct Condition {
    pub test: Expression,
    pub inputs: Inputs,
    pub share: f64,
}

pub struct Graph {
    pub inputs: Vec<Input>,
    pub classes: Vec<Class>,
    pub conditions: Vec<Condition>,
}

fn table_names(node: &Node) -> impl Iterator<Item = &str> {
    node.nodes().filter_map(|node| match &node.operator {
        Operator::Read { source: Source::Table(table), .. } => Some(table.name.name.as_str()),
        _ => None,
    })
}

impl Graph {
    pub fn new(mut inputs: Vec<Input>, conditions: Vec<Expression>, estimator: &Estimator) -> Self {
        // So that not even a tie in cost depends on the order in the text.
        inputs.sort_by(|left, right| {
            right
                .rows
                .total_cmp(&left.rows)
                .then_with(|| table_names(&left.node).cmp(table_names(&right.node)))
        });
        let mut graph = Self { inputs, classes: Vec::new(), conditions: Vec::new() };
        for index in 0..graph.inputs.len() {
            let conditions =
                graph.inputs[index].attachment.iter().flat_map(|attachment| &attachment.conditions);
            graph.inputs[index].requires =
                conditions.fold(0, |read, condition| read | graph.read_by(condition)) & !(1 << index);
        }
        for test in conditions {
            match graph.members(&test, estimator) {
                Some(members) => graph.equate(members),
                None => {
                    // A constant condition goes with any input that is always there.
                    let anchor =
                        graph.inputs.iter().position(|input| input.attachment.is_none()).unwrap_or(0);
                    let inputs =
                        Some(graph.read_by(&test)).filter(|&inputs| inputs != 0).unwrap_or(1 << anchor);
                    let share =
                        estimator.columns.share(&test, graph.inputs[inputs.trailing_zeros() as usize].rows);
                    graph.conditions.push(Condition { test, inputs, share });
                }
            }
        }
        graph
    }

    fn read_by(&self, value: &Expression) -> Inputs {
        self.inputs
            .iter()
            .positions(|input| value.reads_some_of(&input.columns))
            .map(|index| 1 << index)
            .sum()
    }

    fn members(&self, test: &Expression, estimator: &Estimator) -> Option<Vec<Member>> {
        let member = |value: &Expression| {
            let input =
                Some(self.read_by(value)).filter(|read| read.is_power_of_two())?.trailing_zeros() as usize;
            let Input { rows, attachment: None, .. } = self.inputs[input] else { return None };
            Some(Member {
                input,
                value: value.clone(),
                side: KeySide { column: estimator.columns.of(value, rows), rows },
            })
        };
        let members: Vec<_> = test.operands.iter().map(member).collect::<Option<_>>()?;
        (test.kind == ExpressionKind::Binary(BinaryOperator::Equal) && members[0].input != members[1].input)
            .then_some(members)
    }

    fn equate(&mut self, pair: Vec<Member>) {
        let overlaps = |class: &mut Class| {
            class.members.iter().any(|member| pair.iter().any(|new| new.value == member.value))
        };
        let known = self.classes.extract_if(.., overlaps).flat_map(|class| class.members).collect_vec();
        let mut members =
            known.into_iter().chain(pair).unique_by(|member| member.value.clone()).collect_vec();
        members.sort_by(|left, right| {
            left.side.distinct().total_cmp(&right.side.distinct()).then(right.input.cmp(&left.input))
        });
        self.classes.push(Class {
            inputs: members.iter().fold(0, |inputs, member| inputs | 1 << member.input),
            members,
        });
    }

    /// The conditions that can apply once `left` and `right` are together, and could not before.
    pub fn conditions_between(&self, left: Inputs, right: Inputs) -> impl Iterator<Item = &Condition> {
        let is_attached = self.attached(right).is_some();
        self.conditions.iter().filter(move |condition| {
            contains(left | right, condition.inputs)
                && !contains(left, condition.inputs)
                && (is_attached || !contains(right, condition.inputs))
        })
    }

    /// The input that `inputs` is, if it is one alone and has an attachment.
    pub fn attached(&self, inputs: Inputs) -> Option<(&Input, &Attachment)> {
        let input =
            &self.inputs[Some(inputs).filter(|inputs| inputs.is_power_of_two())?.trailing_zeros() as usize];
        Some((input, input.attachment.as_ref()?))
    }

    pub fn assemble(&mut self, plan: &Plan) -> Node {
        let (left, right) = match &plan.shape {
            Shape::Input(index) => return self.input(*index),
            Shape::Join(left, right) => (left, right),
        };
        let inputs = vec![self.assemble(left), self.assemble(right)];
        let build = smaller_side(left.rows, right.rows);
        let tests =
            self.conditions_between(left.inputs, right.inputs).map(|condition| condition.test.clone());
        if let Some((_, Attachment { kind, conditions, mark })) = self.attached(right.inputs) {
            let operator = Operator::Join { kind: *kind, conditions: conditions.clone(), mark: *mark, build };
            return Node { operator, inputs }.filter(tests.collect());
        }
        let links = self.classes.iter().filter_map(|class| class.link(left.inputs, right.inputs));
        let conditions = links
            .map(|(left, right)| scalar::equal(left.value.clone(), right.value.clone()))
            .chain(tests)
            .collect();
        Node { operator: Operator::Join { kind: JoinKind::Inner, conditions, mark: None, build }, inputs }
    }

    /// A join compares one member from each side, so members in the same input are compared first.
    fn input(&mut self, index: usize) -> Node {
        let node = self.inputs[index].node.take();
        if self.inputs[index].attachment.is_some() {
            return node;
        }
        let equalities = self.classes.iter().flat_map(|class| {
            let own = class.members.iter().filter(|member| member.input == index);
            own.tuple_windows()
                .map(|(first, second)| scalar::equal(first.value.clone(), second.value.clone()))
        });
        // Predicate pushdown leaves none of these, but a later pass may put a join below a filter.
        let own_conditions = self.conditions.iter().filter(|condition| condition.inputs == 1 << index);
        node.filter(equalities.chain(own_conditions.map(|condition| condition.test.clone())).collect())
    }
}
