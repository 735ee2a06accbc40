//! Lets a tiny decimal be rounded to zero where the query cannot see the digits that it loses.
//!
//! The fixed forms of a quotient, an average, a power and a cast to plain `numeric` (see `exact`) have too few places
//! for a tiny result. So they fail rather than keep few digits of it. But `round(part / total, 4)` and
//! `part / total > 0.5` read only a few places, and get the right answer however small the part is.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use crossdock_expression::{
    AS_NUMERIC, MIN_SIGNIFICANT_DIGITS, ROUGH_AVERAGE, ROUGH_EXP, ROUGH_POWER, ROUGH_QUOTIENT,
};
use crossdock_plan::{
    AggregateCall, BinaryOperator, Expression, ExpressionKind, UnaryOperator, WindowFunction,
};

use crate::exact::{FIXED, KEEP_TERMS, ROUGH_FIXED, TINY_OR_FIXED, ZERO_IF};
use crate::tree::{Column, Node, Operator, Scalar, Source, Tree, safety, scalar};
use crate::typing::literals::magnitude;
use crate::typing::{digits, untyped_text, whole_digits};

/// How many places after the point can affect the answer.
#[derive(Clone, Copy)]
struct Places {
    count: f64,
    /// Any digit may decide a comparison once another number is added, as in `1 + tiny > 1`.
    is_compared: bool,
    /// Whether a tiny value must still differ from zero, as a rough quotient does.
    needs_sign: bool,
}

impl Places {
    /// What two readers want together.
    fn and(self, other: Self) -> Self {
        Self {
            count: self.count.max(other.count),
            is_compared: self.is_compared || other.is_compared,
            needs_sign: self.needs_sign || other.needs_sign,
        }
    }
}

const ALL: Places = rounded(f64::INFINITY);

const fn rounded(count: f64) -> Places {
    Places { count, is_compared: false, needs_sign: false }
}

/// What a comparison with a column needs. If that holds a quotient, it is not a tiny one.
const SIGN: Places = Places { count: 0.0, is_compared: true, needs_sign: true };

/// The average of values with fewer places is never tiny, short of billions of rows.
const MIN_PLACES_FOR_TINY_AVERAGE: i8 = 3;

/// Buckets that reach this far from zero have no tiny bounds.
const MIN_EVERYDAY_BOUND: f64 = 0.001;

pub fn round_where_unseen(tree: &mut Tree) {
    let mut wanted = Wanted::default();
    let outputs = tree.shared.iter().map(|shared| shared.output.columns.clone());
    wanted.shared = outputs.collect();
    tree.root.columns.iter().for_each(|&column| wanted.note(column, ALL));
    wanted.visit(&mut tree.root.node);
    for id in super::sharing::readers_first(tree) {
        wanted.visit(&mut tree.shared[id.0].output.node);
    }
}

#[derive(Default)]
struct Wanted {
    /// The most that any reader so far wants of each column. Readers are visited before what they read.
    places: BTreeMap<Column, Places>,
    /// The columns of each shared definition.
    shared: Vec<Vec<Column>>,
}

impl Wanted {
    fn note(&mut self, column: Column, places: Places) {
        self.places.entry(column).and_modify(|known| *known = known.and(places)).or_insert(places);
    }

    fn of(&self, column: Column) -> Places {
        self.places.get(&column).copied().unwrap_or(ALL)
    }

    fn visit(&mut self, node: &mut Node) {
        if !matches!(node.operator, Operator::Union(_)) {
            node.operator.keys().into_iter().for_each(|key| self.note(key, ALL));
        }
        match &mut node.operator {
            Operator::Union(columns) => {
                for (column, sources) in columns {
                    sources.iter().for_each(|&source| self.note(source, self.of(*column)));
                }
            }
            Operator::Read { source: Source::Shared(id), columns } => {
                for (column, position) in columns {
                    self.note(self.shared[id.0][*position], self.of(*column));
                }
            }
            // A list that nothing reads still decides how many rows there are.
            Operator::Unnest(lists) => {
                for (column, list) in lists {
                    self.value(list, self.places.get(column).copied().unwrap_or(rounded(0.0)));
                }
            }
            Operator::Map(columns) => {
                columns.iter_mut().for_each(|(column, value)| self.value(value, self.of(*column)))
            }
            Operator::Expand(columns) => {
                for (column, values) in columns {
                    values.iter_mut().for_each(|value| self.value(value, self.of(*column)));
                }
            }
            Operator::Aggregate { calls, .. } => {
                calls.iter_mut().for_each(|(column, call)| self.aggregate(call, self.of(*column)))
            }
            Operator::Window { calls, .. } => {
                for (column, call) in calls {
                    match &mut call.function {
                        WindowFunction::Aggregate(call) => self.aggregate(call, self.of(*column)),
                        WindowFunction::Positional { arguments, .. } => {
                            for value in arguments {
                                self.value(
                                    value,
                                    if value.data_type.is_decimal() { self.of(*column) } else { ALL },
                                );
                            }
                        }
                    }
                }
            }
            operator => operator.expressions_mut().into_iter().for_each(|value| self.value(value, ALL)),
        }
        node.inputs.iter_mut().for_each(|input| self.visit(input));
    }

    fn aggregate(&mut self, call: &mut AggregateCall, places: Places) {
        let passes_on = !call.distinct
            && call.data_type.is_numeric()
            && ["sum", "avg", "min", "max"].contains(&call.function.as_str());
        let of_argument = match call.function.as_str() {
            "count" if !call.distinct => rounded(0.0),
            _ if passes_on => places,
            _ => ALL,
        };
        call.arguments.iter_mut().for_each(|value| self.value(value, of_argument));
        call.filter.iter_mut().for_each(|filter| self.value(filter, ALL));
        call.order.iter().for_each(|key| self.note(Column(key.column), ALL));
        if call.function == "avg"
            && !call.distinct
            && !places.needs_sign
            && has_spare_places(&call.data_type, places)
            && matches!(call.arguments[0].data_type, DataType::Decimal128(_, MIN_PLACES_FOR_TINY_AVERAGE..))
        {
            call.function = ROUGH_AVERAGE.to_owned();
        }
    }

    fn value(&mut self, value: &mut Expression, places: Places) {
        if let Some(column) = value.identity() {
            return self.note(column, places);
        }
        for index in 0..value.operands.len() {
            let of_operand = match &value.kind {
                ExpressionKind::Call { function, .. } if function == "array_element" && index == 0 => {
                    Some(places)
                }
                _ if value.operands[index].data_type.is_numeric() => wanted_of_operand(value, index, places),
                _ => None,
            };
            self.value(&mut value.operands[index], of_operand.unwrap_or(ALL));
        }
        if has_spare_places(&value.data_type, places)
            && let Some(kind) = rough_form(value, places)
        {
            value.kind = kind;
        }
    }
}

fn has_spare_places(data_type: &DataType, places: Places) -> bool {
    matches!(*data_type, DataType::Decimal128(_, scale) if places.count < f64::from(scale))
}

fn rough_form(value: &Expression, places: Places) -> Option<ExpressionKind> {
    let function = match &value.kind {
        ExpressionKind::Binary(BinaryOperator::Divide) if !safety::step_cannot_fail(value) => ROUGH_QUOTIENT,
        ExpressionKind::Call { function, .. } if function == FIXED && places.needs_sign => ROUGH_FIXED,
        ExpressionKind::Call { function, .. } if !places.needs_sign => match function.as_str() {
            "exp" => ROUGH_EXP,
            "power" => ROUGH_POWER,
            FIXED => return Some(ExpressionKind::Cast { null_on_failure: false }),
            // Text may have too many digits without being tiny, and then the last can decide a comparison.
            AS_NUMERIC if !places.is_compared || value.operands[0].data_type.is_floating() => {
                return Some(ExpressionKind::Cast { null_on_failure: false });
            }
            _ => return None,
        },
        _ => return None,
    };
    Some(ExpressionKind::Call { function: function.to_owned(), volatile: false })
}

/// The places of a numeric operand that decide `places` of `value`. `None` stands for all of them.
fn wanted_of_operand(value: &Expression, index: usize, places: Places) -> Option<Places> {
    use BinaryOperator::{Add, Divide, Multiply, Subtract};
    let other = || &value.operands[1 - index];
    let shifted = |by: f64| Some(Places { count: places.count + by, ..places });
    match &value.kind {
        ExpressionKind::Case | ExpressionKind::Unary(UnaryOperator::Negate) => Some(places),
        ExpressionKind::Unary(UnaryOperator::IsNull | UnaryOperator::IsNotNull) => Some(rounded(0.0)),
        ExpressionKind::Binary(Add | Subtract) => (!places.is_compared).then_some(places),
        ExpressionKind::Binary(Multiply) => {
            shifted(power_of_ten(other()).or_else(|| Some(whole_digits(digits(&other().data_type)?).into()))?)
        }
        ExpressionKind::Binary(Divide) if index == 0 => shifted(-power_of_ten(other())?),
        ExpressionKind::Binary(operator) if scalar::negated(*operator).is_some() => compared_with(other()),
        ExpressionKind::InList if index == 0 => {
            value.operands[1..].iter().try_fold(rounded(0.0), |all, item| Some(all.and(compared_with(item)?)))
        }
        ExpressionKind::Cast { .. } if value.data_type.is_floating() => Some(places),
        ExpressionKind::Cast { .. } => {
            let kept = digits(&value.data_type)?.1;
            let rounds = digits(&value.operands[0].data_type).is_some_and(|(_, scale)| kept < scale);
            Some(if rounds { rounded(kept.into()) } else { places })
        }
        ExpressionKind::Call { function, .. } => match (function.as_str(), &value.operands[1..]) {
            ("round" | "trunc", kept) if index == 0 => {
                let count = kept.first().map_or(Some(0.0), magnitude)?;
                // To cut a number off is to compare it with the next that has so many places.
                Some(Places { is_compared: function == "trunc", ..rounded(count) })
            }
            ("to_char", [template]) => untyped_text(template)
                .filter(|template| !template.contains(['E', 'e']))
                .map(|template| rounded(template.matches(['0', '9']).count() as f64)),
            ("width_bucket", [low, high, _]) if index == 0 && value.operands[0].data_type.is_decimal() => {
                (magnitude(low)?.max(magnitude(high)?) >= MIN_EVERYDAY_BOUND).then_some(SIGN)
            }
            ("array_position", [sought]) if sought.data_type.is_decimal() => Some(SIGN),
            // These ignore a fixed form that is zero, so a tiny one may become that.
            (ZERO_IF | TINY_OR_FIXED, _) => Some(rounded(0.0)),
            ("abs" | "coalesce" | "greatest" | "least" | "make_array" | KEEP_TERMS, _) => Some(places),
            _ => None,
        },
        _ => None,
    }
}

/// The places of a number that decide how it compares with `other`.
fn compared_with(other: &Expression) -> Option<Places> {
    if other.as_literal().is_none() {
        return other.data_type.is_decimal().then_some(SIGN);
    }
    if other.is_null_literal() {
        return Some(rounded(0.0));
    }
    Some(Places { is_compared: true, ..rounded(f64::from(MIN_SIGNIFICANT_DIGITS) - power_of_ten(other)?) })
}

/// The size of a literal other than zero.
fn power_of_ten(value: &Expression) -> Option<f64> {
    value.as_literal()?;
    magnitude(value).filter(|&size| size > 0.0).map(f64::log10)
}
