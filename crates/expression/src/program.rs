//! Compiles expressions into one graph, in which equal subexpressions are one node.

use std::collections::HashMap;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use crossdock_plan::number::Rounding;
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, Extension, Numeric, UnaryOperator, is_decimal_or_numeric,
};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use crate::cast::cast;
use crate::day_tables::Grain;
use crate::elements::CompiledQuery;
use crate::functions::{
    Call, JSON_MEMBERS, JSON_MEMBERS_OF_TEXT, JSONB_HAS_KEYS_OF_TEXT, JSONB_MEMBERS_OF_TEXT, JSONB_OF_MEMBER,
    members_type,
};
use crate::kernels::membership::{ValueSet, constants_of_list};
use crate::kernels::quotients::QuotientUse;
use crate::value::Value;

/// `(condition)`: whether the condition is true, or fails on the row's values.
pub const HOLDS_OR_FAILS: &str = "_holds_or_fails";

/// `(value)`: the value, or null in the rows whose values make it fail.
pub const TRY: &str = "try";

/// Up to this many constants, comparing with each is faster than a hash lookup.
const SHORT_LIST: usize = 6;

/// The most members that one pass over a JSON value looks for.
const MEMBERS_AT_ONCE: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct NodeId(pub usize);

pub(crate) struct Node {
    pub operation: Operation,
    pub operands: Vec<NodeId>,
    pub data_type: DataType,
    /// How many nodes and outputs read this one.
    pub uses: usize,
    /// Computing it for rows that do not need it costs less than picking out those that do.
    pub cheap: bool,
    pub inputs: Inputs,
    /// Set if the only operand that varies is a date or a timestamp, of which only this part matters. It comes with
    /// that operand's position.
    pub grain: Option<(usize, Grain)>,
}

/// What a node's value depends on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Inputs {
    None,
    /// One column, by its place in the batch.
    One(usize),
    /// Several columns, or a volatile function.
    Many,
}

impl Inputs {
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::None, inputs) | (inputs, Self::None) => inputs,
            _ if self == other => self,
            _ => Self::Many,
        }
    }
}

pub(crate) enum Operation {
    Column(usize),
    Literal(Value),
    /// `AND` when a false operand decides the result, `OR` when a true one does.
    Connective {
        decisive: bool,
    },
    Case,
    Coalesce,
    HoldsOrFails,
    Try,
    /// `greatest` or `least`: the operand that has this relation to the others, apart from nulls.
    Extreme(BinaryOperator),
    Unary(UnaryOperator),
    Binary(BinaryOperator),
    Cast {
        null_on_failure: bool,
    },
    /// A rounding or a comparison together with the division below it, whose operands it has.
    OfQuotient(QuotientUse),
    InSet(ValueSet),
    Like {
        ignore_case: bool,
    },
    Call(Call),
    OverElements(Box<CompiledQuery>),
    /// A member of a struct that is never null, by its position.
    Member(usize),
}

pub(crate) struct Program {
    pub nodes: Vec<Node>,
    pub outputs: Vec<NodeId>,
}

impl Program {
    pub fn compile(expressions: &[Expression]) -> Result<Self> {
        let mut compiler = Compiler::default();
        let outputs = compiler.compile_all(expressions)?;
        for output in &outputs {
            compiler.nodes[output.0].uses += 1;
        }
        Ok(Self { nodes: compiler.nodes, outputs })
    }
}

#[derive(Default)]
struct Compiler<'a> {
    nodes: Vec<Node>,
    known: HashMap<(&'a ExpressionKind, &'a DataType, Vec<NodeId>), NodeId>,
    /// For some JSON text and the function that reads it, the node that finds its members.
    member_readers: HashMap<(NodeId, &'static str), NodeId>,
}

impl<'a> Compiler<'a> {
    fn compile_all(&mut self, expressions: impl IntoIterator<Item = &'a Expression>) -> Result<Vec<NodeId>> {
        expressions.into_iter().map(|expression| self.compile(expression)).collect()
    }

    fn compile(&mut self, expression: &'a Expression) -> Result<NodeId> {
        let operands = self.compile_all(flattened_operands(expression))?;
        let key = (&expression.kind, &expression.data_type, operands.clone());
        if let Some(&id) = self.known.get(&key) {
            return Ok(id);
        }
        let id = match expression.kind {
            ExpressionKind::InList => self.in_list(expression, &operands)?,
            ExpressionKind::Call { ref function, .. }
                if function == "json.get"
                    && let Some(ScalarValue::Utf8View(Some(_))) = expression.operands[1].as_literal() =>
            {
                self.json_member(operands[0], operands[1])?
            }
            ExpressionKind::Call { ref function, .. }
                if function == "json.has_keys"
                    && expression.operands[1].as_literal().is_some_and(|keys| !keys.is_null())
                    && let Some((text, JSONB_MEMBERS_OF_TEXT)) = self.cast_to_json(operands[0]) =>
            {
                self.add_call(JSONB_HAS_KEYS_OF_TEXT, [&[text], &operands[1..]].concat(), DataType::Boolean)?
            }
            _ if let Some(division) = operands.first().and_then(|&first| self.exact_division(first))
                && let Some(quotient_use) = self.quotient_use(expression, &operands) =>
            {
                self.add(Operation::OfQuotient(quotient_use), division, expression.data_type.clone())
            }
            _ => self.add(operation(expression)?, operands, expression.data_type.clone()),
        };
        if !matches!(expression.kind, ExpressionKind::Call { volatile: true, .. }) {
            self.known.insert(key, id);
        }
        Ok(id)
    }

    /// All the members that are taken from one value are found in one pass, which also does the value's cast from text.
    fn json_member(&mut self, object: NodeId, key: NodeId) -> Result<NodeId> {
        let source @ (text, function) = self.cast_to_json(object).unwrap_or((object, JSON_MEMBERS));
        let earlier = self.member_readers.get(&source).copied();
        let earlier = earlier.filter(|reader| self.nodes[reader.0].operands.len() <= MEMBERS_AT_ONCE);
        let position = earlier.map_or(0, |reader| self.nodes[reader.0].operands.len() - 1);
        let data_type = members_type(position + 1);
        let call = Operation::Call(Call::new(function, &vec![DataType::Utf8View; position + 2], &data_type)?);
        let reader = match earlier {
            None => self.add(call, vec![text, key], data_type),
            Some(reader) => {
                self.nodes[key.0].uses += 1;
                let node = &mut self.nodes[reader.0];
                node.operands.push(key);
                node.operation = call;
                node.data_type = data_type;
                reader
            }
        };
        self.member_readers.insert(source, reader);
        let member = self.add(Operation::Member(position), vec![reader], DataType::Utf8View);
        match function {
            JSONB_MEMBERS_OF_TEXT => self.add_call(JSONB_OF_MEMBER, vec![member], DataType::Utf8View),
            _ => Ok(member),
        }
    }

    fn add_call(&mut self, function: &str, operands: Vec<NodeId>, result: DataType) -> Result<NodeId> {
        let types = operands.iter().map(|id| self.nodes[id.0].data_type.clone()).collect_vec();
        Ok(self.add(Operation::Call(Call::new(function, &types, &result)?), operands, result))
    }

    /// If a node casts text to `json` or `jsonb` and back: that text, and the function that finds its members.
    fn cast_to_json(&self, id: NodeId) -> Option<(NodeId, &'static str)> {
        if let Node { operation: Operation::Call(call), operands, .. } = &self.nodes[id.0] {
            return (call.name() == JSONB_OF_MEMBER).then(|| (operands[0], JSONB_MEMBERS_OF_TEXT));
        }
        let operand_of_cast = |id: NodeId| match self.nodes[id.0] {
            Node { operation: Operation::Cast { null_on_failure: false }, ref operands, .. } => {
                Some(operands[0])
            }
            _ => None,
        };
        let json = operand_of_cast(id)?;
        let text = operand_of_cast(json).filter(|text| self.nodes[text.0].data_type == DataType::Utf8View)?;
        match Extension::of(&self.nodes[json.0].data_type)? {
            Extension::Json => Some((text, JSON_MEMBERS_OF_TEXT)),
            Extension::Jsonb => Some((text, JSONB_MEMBERS_OF_TEXT)),
            _ => None,
        }
    }

    /// The dividend and the divisor, if a node is their quotient as a [`Numeric`].
    fn exact_division(&self, id: NodeId) -> Option<Vec<NodeId>> {
        let node = &self.nodes[id.0];
        Numeric::of(&node.data_type)?;
        let mut types = node.operands.iter().map(|operand| &self.nodes[operand.0].data_type);
        match node.operation {
            // One `Numeric` becomes another without any change of its values.
            Operation::Cast { .. } => self.exact_division(*node.operands.first()?),
            Operation::Binary(BinaryOperator::Divide) => types
                .all(|operand| operand.is_integer() || is_decimal_or_numeric(operand))
                .then(|| node.operands.clone()),
            _ => None,
        }
    }

    /// What `expression` does with its first operand, if an estimate of that can settle it.
    fn quotient_use(&self, expression: &Expression, operands: &[NodeId]) -> Option<QuotientUse> {
        use BinaryOperator::*;
        let function = match &expression.kind {
            &ExpressionKind::Binary(
                operator @ (Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual),
            ) => {
                let Operation::Literal(constant) = &self.nodes[operands.get(1)?.0].operation else {
                    return None;
                };
                let is_number = !constant.is_null_constant() && is_decimal_or_numeric(constant.data_type());
                return is_number
                    .then(|| QuotientUse::Compare { operator, constant: constant.array.clone() });
            }
            ExpressionKind::Call { function, .. } if Numeric::of(&expression.data_type).is_some() => function,
            _ => return None,
        };
        let rounding = match function.as_str() {
            "round" => Rounding::Nearest,
            "trunc" => Rounding::TowardZero,
            "floor" => Rounding::Down,
            "ceil" | "ceiling" => Rounding::Up,
            _ => return None,
        };
        let places = match expression.operands.get(1).map(Expression::as_literal) {
            None => 0,
            Some(Some(&ScalarValue::Int64(Some(places)))) => places.try_into().ok()?,
            Some(_) => return None,
        };
        Some(QuotientUse::Round { places, rounding })
    }

    fn in_list(&mut self, expression: &Expression, operands: &[NodeId]) -> Result<NodeId> {
        let (Some((&needle, items)), Some((first, rest))) =
            (operands.split_first(), expression.operands.split_first())
        else {
            return Err(ErrorKind::Internal.with("IN has no operands"));
        };
        if rest.len() > SHORT_LIST
            && let Some(constants) = constants_of_list(expression)
        {
            let set = ValueSet::new(&first.data_type, &constants)?;
            return Ok(self.add(Operation::InSet(set), vec![needle], DataType::Boolean));
        }
        let equals =
            |&item| self.add(Operation::Binary(BinaryOperator::Equal), vec![needle, item], DataType::Boolean);
        let comparisons = items.iter().map(equals).collect();
        Ok(self.add(Operation::Connective { decisive: true }, comparisons, DataType::Boolean))
    }

    fn add(&mut self, operation: Operation, operands: Vec<NodeId>, data_type: DataType) -> NodeId {
        use BinaryOperator::{Concatenate, Divide, Remainder};
        let mut cheap = match &operation {
            Operation::Binary(Divide | Remainder | Concatenate) => false,
            // Picking out rows would copy their nested values, which these need not even read one by one.
            Operation::Call(call)
                if ["array_position", "cardinality", "get_field"].contains(&call.name()) =>
            {
                operands[1..].iter().all(|id| self.nodes[id.0].inputs == Inputs::None)
            }
            Operation::InSet(_) | Operation::Like { .. } | Operation::Call(_) => false,
            Operation::HoldsOrFails | Operation::Try | Operation::OverElements(_) => false,
            Operation::Cast { .. } => {
                data_type.is_primitive()
                    && operands.iter().all(|id| self.nodes[id.0].data_type.is_primitive())
            }
            _ => true,
        };
        let mut inputs = match &operation {
            Operation::Column(index) => Inputs::One(*index),
            Operation::Call(call) if call.is_volatile() => Inputs::Many,
            _ => Inputs::None,
        };
        for operand in &operands {
            inputs = inputs.and(self.nodes[operand.0].inputs);
            self.nodes[operand.0].uses += 1;
            cheap &= self.nodes[operand.0].cheap;
        }
        let grain = self.grain(&operation, &operands, &data_type);
        self.nodes.push(Node { operation, operands, data_type, uses: 0, cheap, inputs, grain });
        NodeId(self.nodes.len() - 1)
    }

    fn grain(&self, operation: &Operation, operands: &[NodeId], result: &DataType) -> Option<(usize, Grain)> {
        let nodes = operands.iter().map(|id| &self.nodes[id.0]);
        let varying = nodes.clone().positions(|node| node.inputs != Inputs::None).exactly_one().ok()?;
        // A second text would name another zone.
        let text = nodes.filter(|node| node.data_type.is_string()).exactly_one().ok();
        let text = text.and_then(|node| match &node.operation {
            Operation::Literal(value) => value.array.as_string_view_opt()?.iter().next()?,
            _ => None,
        });
        let grain = match (operation, &self.nodes[operands[varying].0].data_type, result) {
            _ if !result.is_primitive() && !result.is_string() => return None,
            (Operation::Call(call), ..) if call.is_volatile() => return None,
            (Operation::Call(call), DataType::Timestamp(..), _) => call.grain(text?)?,
            (Operation::Call(_), DataType::Date32, _)
            | (
                Operation::Cast { .. },
                DataType::Date32,
                DataType::Utf8View | DataType::Timestamp(_, Some(_)),
            )
            | (Operation::Cast { .. }, DataType::Timestamp(_, Some(_)), DataType::Date32) => Grain::Day,
            _ => return None,
        };
        Some((varying, grain))
    }
}

/// A chain of `AND`s or of `OR`s becomes one node, however long it is.
fn flattened_operands(expression: &Expression) -> Vec<&Expression> {
    if !matches!(expression.kind, ExpressionKind::Binary(BinaryOperator::And | BinaryOperator::Or)) {
        return expression.operands.iter().collect();
    }
    let (mut operands, mut pending) = (Vec::new(), vec![expression]);
    while let Some(next) = pending.pop() {
        match next.kind == expression.kind {
            true => pending.extend(next.operands.iter().rev()),
            false => operands.push(next),
        }
    }
    operands
}

fn operation(expression: &Expression) -> Result<Operation> {
    Ok(match &expression.kind {
        ExpressionKind::Column(index) => Operation::Column(*index),
        ExpressionKind::Literal(literal) => {
            // A string comes in a block of 8 kB, and an expression may have 100,000.
            let mut array = literal.0.to_array()?;
            array.shrink_to_fit();
            Operation::Literal(Value::constant(cast(&array, &expression.data_type)?))
        }
        ExpressionKind::Unary(operator) => Operation::Unary(*operator),
        ExpressionKind::Binary(BinaryOperator::And) => Operation::Connective { decisive: false },
        ExpressionKind::Binary(BinaryOperator::Or) => Operation::Connective { decisive: true },
        ExpressionKind::Binary(operator) => Operation::Binary(*operator),
        ExpressionKind::Cast { null_on_failure } => Operation::Cast { null_on_failure: *null_on_failure },
        ExpressionKind::Case => Operation::Case,
        ExpressionKind::Like { ignore_case } => Operation::Like { ignore_case: *ignore_case },
        ExpressionKind::Call { function, .. } => match function.as_str() {
            "coalesce" => Operation::Coalesce,
            HOLDS_OR_FAILS => Operation::HoldsOrFails,
            TRY => Operation::Try,
            "greatest" => Operation::Extreme(BinaryOperator::Greater),
            "least" => Operation::Extreme(BinaryOperator::Less),
            _ => {
                let types: Vec<_> =
                    expression.operands.iter().map(|operand| operand.data_type.clone()).collect();
                Operation::Call(Call::new(function, &types, &expression.data_type)?)
            }
        },
        ExpressionKind::InSet(list) => match (&expression.operands[..], list.elements()) {
            ([needle], Some(values)) => Operation::InSet(ValueSet::new(&needle.data_type, &values)?),
            _ => return Err(ErrorKind::Internal.with("IN needs one operand and a list")),
        },
        ExpressionKind::OverElements(query) => {
            Operation::OverElements(Box::new(CompiledQuery::new(query, &expression.operands)?))
        }
        ExpressionKind::InList => return Err(ErrorKind::Internal.with("IN is not one operation")),
    })
}
