//! The exact form of an expression, and the expressions that use those of their operands.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field};
use crossdock_expression::{AS_NUMERIC, EXACT_CAST, ROUGH_QUOTIENT};
use crossdock_plan::BinaryOperator::{Add, Divide, Multiply, Remainder, Subtract};
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, Extension, NUMERIC, PLAIN_SCALE, UnaryOperator, has_part,
    has_plain_numeric,
};
use itertools::Itertools;

use super::is_wide;
use crate::tree::{Column, Scalar, scalar};
use crate::typing::arrays::innermost;
use crate::typing::literals::magnitude;
use crate::typing::{TEXT, decimal, digits, extensions, is_constant, list_of, untyped_text};

/// A constant factor up to this, as for a percentage, leaves an error far below the places that reports keep.
const MAX_HARMLESS_FACTOR: f64 = 1000.0;
/// A rounded value below this may have too few digits to be compared.
const TINY: f64 = 1e-9;
/// The length of a number's shortest text, with its exponent, beyond which it is no everyday threshold.
const MANY_DIGITS: usize = 12;

/// Rounds an exact form to a fixed one, and fails if that leaves few digits.
pub const FIXED: &str = "numeric.fixed";
/// Rounds an exact form to a fixed one, of which only the sign is sure if it is tiny.
pub const ROUGH_FIXED: &str = "numeric.rough_fixed";
/// See [`rounded_once`].
pub const KEEP_TERMS: &str = "numeric.keep_terms";
/// See [`tiny_or_fixed`].
pub const TINY_OR_FIXED: &str = "numeric.tiny_or_fixed";
/// See [`zero_if_equal`].
pub const ZERO_IF: &str = "numeric.zero_if";

const POWERS: [&str; 5] = ["exp", "ln", "log", "power", "sqrt"];
/// Functions that only move their operands, or choose among them.
const MOVING: [&str; 8] =
    ["array_cat", "array_element", "coalesce", "get_field", "greatest", "least", "make_array", "struct"];
/// Functions that write operands of any type as text.
const WRITING: [&str; 8] = [
    "array_to_string",
    "concat",
    "concat_ws",
    "format",
    "json.build_array",
    "json.build_object",
    "json.key",
    "json.of",
];

/// Which digits of a fixed form may differ from the exact one's.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    #[default]
    None,
    /// It is the true value, rounded once. So to round it further, or to compare it with a short number, is safe.
    OneRounding,
    /// Roundings may have added up, or been multiplied, which decides on which side of a half `1 / 7.0 * 3.5` lies.
    LastPlaces,
    /// A rounded value was multiplied, was a divisor or may have been a tiny term, or text may have had any number of digits.
    Any,
}

/// How a fixed form differs from the exact one.
#[derive(Clone, Copy, Default)]
pub struct Difference {
    pub loss: Loss,
    /// Whether it comes from a plain `numeric`, and so ends in zeros that nobody wrote.
    pub is_padded: bool,
    /// Whether it has a quotient, or a product of what may be a stored one. If not, somebody gave all its digits.
    pub has_quotient: bool,
    /// Whether it has a quotient or a power of its own, and not only such a product.
    pub has_division: bool,
    /// Whether a product, a quotient, a power or a float may have added places. If not, somebody gave them all.
    pub adds_places: bool,
    /// Whether some rows have more than 16 places that somebody gave, beside those that have a quotient's.
    pub has_given_digits: bool,
    /// Whether everyday data can make it so small that the fixed form has few digits.
    pub may_be_tiny: bool,
    /// Whether it comes from a subtraction, whose result may be nothing but the difference of two roundings.
    /// Its fixed form may then be rounded to zero, which for any other value is an error.
    pub may_cancel: bool,
    /// Whether it is computed from a value that has only a fixed form, such as a stored quotient.
    pub has_stored_part: bool,
    /// Whether some of its rows have only a fixed form, which may have been rounded before it was stored.
    pub is_mixed: bool,
}

impl Difference {
    const NONE: Self = Self {
        loss: Loss::None,
        is_padded: false,
        has_quotient: false,
        has_division: false,
        adds_places: false,
        has_given_digits: false,
        may_be_tiny: false,
        may_cancel: false,
        has_stored_part: false,
        is_mixed: false,
    };
    pub const PADDED: Self = Self { is_padded: true, ..Self::NONE };
    pub const QUOTIENT: Self = Self {
        loss: Loss::OneRounding,
        has_quotient: true,
        has_division: true,
        adds_places: true,
        ..Self::NONE
    };
    /// That of a value which has been through any number of a recursion's rounds.
    pub const CARRIED: Self = Self { loss: Loss::Any, may_be_tiny: true, has_quotient: true, ..Self::NONE };

    /// That of a value which is made from several.
    pub fn of<'a>(forms: impl IntoIterator<Item = &'a Option<Exact>>) -> Self {
        forms.into_iter().flatten().fold(Self::default(), |all, form| all.and(form.difference))
    }

    /// As [`Self::of`], for the `forms` of `values`. One that has none keeps all its places.
    pub fn of_values(values: &[Expression], forms: &[Option<Exact>]) -> Self {
        let is_long = |(value, form): (_, &Option<_>)| form.is_none() && scale_of(value) > Some(PLAIN_SCALE);
        Self { has_given_digits: values.iter().zip(forms).any(is_long), ..Self::NONE }.and(Self::of(forms))
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            loss: self.loss.max(other.loss),
            is_padded: self.is_padded || other.is_padded,
            has_quotient: self.has_quotient || other.has_quotient,
            has_division: self.has_division || other.has_division,
            adds_places: self.adds_places || other.adds_places,
            has_given_digits: self.has_given_digits || other.has_given_digits,
            may_be_tiny: self.may_be_tiny || other.may_be_tiny,
            may_cancel: self.may_cancel || other.may_cancel,
            has_stored_part: self.has_stored_part || other.has_stored_part,
            is_mixed: self.is_mixed || other.is_mixed,
        }
    }

    /// That of a sum of such values.
    pub fn summed(self) -> Self {
        let loss = if self.loss == Loss::OneRounding { Loss::LastPlaces } else { self.loss };
        Self { loss, ..self }
    }

    pub fn is_rounded(self) -> bool {
        self.loss != Loss::None
    }

    /// Whether rows are told apart by their exact forms. A stored quotient equals only the fixed form of a new one.
    pub fn is_compared_exactly(self) -> bool {
        self.is_rounded() && !self.is_mixed
    }

    /// What is left of an exact form where only the fixed one, `value`, can be had.
    pub fn without_digits(self, value: &Expression) -> Option<Exact> {
        (self.is_padded && has_part(&value.data_type, &is_wide)).then(|| Exact {
            value: scalar::call("numeric.trimmed", vec![value.clone()], exact_type(&value.data_type)),
            difference: Self { has_stored_part: true, ..Self::PADDED },
        })
    }
}

/// The exact form of a value whose fixed form differs from it.
#[derive(Clone)]
pub struct Exact {
    /// Of the [`exact_type`], or else a number of a narrower type than the fixed form has.
    pub value: Expression,
    pub difference: Difference,
}

pub type Known = BTreeMap<Column, Exact>;

/// The same type with `jsonb` for each decimal, other than those in a map.
pub fn exact_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Decimal128(..) => Extension::Jsonb.data_type(),
        DataType::List(element) => list_of(exact_type(element.data_type())),
        DataType::Struct(members) => {
            let exact = members
                .iter()
                .map(|member| Field::clone(member).with_data_type(exact_type(member.data_type())));
            DataType::Struct(exact.collect())
        }
        other => other.clone(),
    }
}

/// `value` in its exact type.
pub fn exact_value(value: &Expression, form: Option<&Exact>) -> Expression {
    scalar::cast(form.map_or(value, |form| &form.value).clone(), &exact_type(&value.data_type))
}

pub fn numeric(function: &str, operands: Vec<Expression>) -> Expression {
    let as_operand = |value: Expression| match digits(&value.data_type) {
        Some((precision, scale)) => scalar::cast(value, &DataType::Decimal128(precision, scale)),
        None => value,
    };
    // The second operand of a rounding is its number of places.
    let numbers = if ["round", "trunc", "floor", "ceil"].contains(&function) { 1 } else { operands.len() };
    let operands = operands.into_iter().enumerate();
    let operands = operands.map(|(index, value)| if index < numbers { as_operand(value) } else { value });
    scalar::call(&format!("numeric.{function}"), operands.collect(), Extension::Jsonb.data_type())
}

/// Whether it is one of the functions on exact forms that give null if any operand is.
pub fn is_strict(function: &str) -> bool {
    function.starts_with("numeric.") && function != ZERO_IF
}

fn negated(value: Expression) -> Expression {
    numeric("subtract", vec![scalar::bigint(0), value])
}

/// Empty if `value` is no call.
fn function_of(value: &Expression) -> &str {
    if let ExpressionKind::Call { function, .. } = &value.kind { function } else { "" }
}

/// Bytes that are equal and sort as an exact number does.
pub fn sort_key(exact: Expression) -> Expression {
    scalar::call("json.sort_key", vec![extensions::unwrap(exact)], DataType::BinaryView)
}

/// What compares and groups a new quotient with a stored one. No stored one is tiny, and a tiny one's fixed form has too few digits.
pub fn tiny_or_fixed(exact: Expression, fixed: Expression) -> Expression {
    let data_type = exact.data_type.clone();
    scalar::call(TINY_OR_FIXED, vec![exact, fixed], data_type)
}

/// Makes each part of `value` use the exact forms that it needs, and returns that of the whole.
pub fn mend(value: &mut Expression, known: &Known) -> Option<Exact> {
    if let Some(column) = value.identity() {
        return known.get(&column).cloned();
    }
    let forms = value.operands.iter_mut().map(|operand| mend(operand, known)).collect_vec();
    let form = has_part(&value.data_type, &DataType::is_decimal).then(|| form_of(value, &forms)).flatten();
    match &form {
        // The fixed form is rounded once, at the end.
        Some(Exact { value: exact, difference })
            if difference.loss == Loss::Any && difference.has_quotient && is_computed(value) =>
        {
            *value = rounded_once(exact, *difference, &value.data_type);
        }
        Some(form) if form.difference.may_cancel && value.kind == ExpressionKind::Binary(Divide) => {
            value.kind = ExpressionKind::Call { function: ROUGH_QUOTIENT.to_owned(), volatile: false };
        }
        _ if forms.iter().any(Option::is_some) => use_forms(value, &forms),
        _ => {}
    }
    form
}

/// The fixed form that is made from an `exact` one.
pub fn rounded_once(exact: &Expression, difference: Difference, data_type: &DataType) -> Expression {
    let fixed = if difference.may_cancel {
        scalar::cast(exact.clone(), data_type)
    } else {
        scalar::call(FIXED, vec![exact.clone()], data_type.clone())
    };
    let sum = if function_of(exact) == ZERO_IF { &exact.operands[0] } else { exact };
    let terms = match (function_of(sum), &sum.operands[..]) {
        _ if sum.is_volatile() => return fixed,
        ("numeric.add", [left, right]) => [left.clone(), right.clone()],
        ("numeric.subtract", [left, right]) => [left.clone(), negated(right.clone())],
        _ => return fixed,
    };
    // Otherwise `v + exp(-50.0) > v` would be false wherever fixed forms are compared.
    scalar::call(KEEP_TERMS, [fixed].into_iter().chain(terms).collect(), data_type.clone())
}

fn is_computed(value: &Expression) -> bool {
    match &value.kind {
        ExpressionKind::Call { function, .. } => POWERS.contains(&function.as_str()),
        kind => matches!(kind, ExpressionKind::Binary(_)) && value.data_type.is_decimal(),
    }
}

fn form_of(value: &Expression, forms: &[Option<Exact>]) -> Option<Exact> {
    let difference = Difference::of_values(&value.operands, forms);
    let operand =
        |index: usize| forms[index].as_ref().map_or(&value.operands[index], |form| &form.value).clone();
    let derived = |value| Some(Exact { value, difference });
    let function = function_of(value);
    match &value.kind {
        _ if value.data_type.is_nested()
            && (function == AS_NUMERIC
                || value.as_literal().is_some() && has_plain_numeric(&value.data_type)) =>
        {
            Difference::PADDED.without_digits(value)
        }
        _ if function == AS_NUMERIC => {
            let is_float = value.operands[0].data_type.is_floating();
            let loss = if is_float { Loss::OneRounding } else { Loss::Any };
            Some(Exact {
                value: numeric("of", vec![operand(0)]),
                difference: Difference {
                    loss,
                    adds_places: is_float || difference.adds_places,
                    ..Difference::PADDED
                },
            })
        }
        ExpressionKind::Binary(operator) if value.data_type.is_decimal() => {
            arithmetic(value, *operator, forms)
        }
        // Such a cast only lets values share a column. One that a statement writes is followed by a rounding.
        ExpressionKind::Cast { null_on_failure: false } if widens_to_plain(value) => derived(operand(0)),
        ExpressionKind::Cast { null_on_failure: false } if widens_array(value) => {
            Some(Exact { value: operand(0), difference: difference.and(Difference::PADDED) })
        }
        // Nor does one that narrows the result of a recursion's step to the scale of its column.
        ExpressionKind::Cast { null_on_failure: false }
            if value.operands[0].data_type.is_decimal() && scale_of(value) >= Some(PLAIN_SCALE) =>
        {
            let narrowed = Difference { loss: Loss::OneRounding, has_quotient: true, ..Difference::NONE };
            Some(Exact { value: operand(0), difference: difference.and(narrowed) })
        }
        ExpressionKind::Cast { .. } if !has_part(&value.operands[0].data_type, &DataType::is_decimal) => {
            Difference::PADDED.without_digits(value).filter(|_| has_plain_numeric(&value.data_type))
        }
        _ if POWERS.contains(&function) && value.data_type.is_decimal() => {
            let loss = if difference.is_rounded() { Loss::Any } else { Loss::OneRounding };
            let difference = Difference { loss, is_padded: false, has_given_digits: false, ..difference };
            let difference = Difference {
                has_quotient: true,
                has_division: true,
                adds_places: true,
                may_be_tiny: true,
                ..difference
            };
            Some(Exact { value: numeric(function, (0..forms.len()).map(operand).collect()), difference })
        }
        _ if forms.iter().all(Option::is_none) => None,
        // The result's type has the right scale only if that is a constant.
        _ if matches!(function, "round" | "trunc")
            && value.operands[1..].iter().any(|places| places.as_literal().is_none()) =>
        {
            derived(numeric(function, vec![operand(0), value.operands[1].clone()]))
        }
        ExpressionKind::Unary(UnaryOperator::Negate) => derived(negated(operand(0))),
        _ if function == "abs" => derived(numeric("abs", vec![operand(0)])),
        kind if *kind == ExpressionKind::Case || MOVING.contains(&function) => {
            let operands =
                value.operands.iter().zip(forms).map(|(operand, form)| exact_value(operand, form.as_ref()));
            let data_type = exact_type(&value.data_type);
            let is_mixed = difference.is_rounded()
                && value.operands.iter().zip(forms).any(|(operand, form)| may_be_stored(operand, form));
            Some(Exact {
                value: Expression { kind: kind.clone(), operands: operands.collect(), data_type },
                difference: Difference { is_mixed, ..difference },
            })
        }
        _ if value.operands.iter().any(|operand| operand.data_type.is_nested()) => {
            difference.without_digits(value)
        }
        _ => None,
    }
}

/// Whether some rows of `value` may be quotients that have only their fixed form, as those in a table do.
fn may_be_stored(value: &Expression, form: &Option<Exact>) -> bool {
    let difference = Difference::of([form]);
    difference.is_mixed
        || !difference.is_rounded() && !is_constant(value) && has_part(&unwidened(value).data_type, &is_wide)
}

/// `value` without the cast that only gives it the scale of another.
fn unwidened(value: &Expression) -> &Expression {
    match value.kind {
        ExpressionKind::Cast { .. } if widens_to_plain(value) => unwidened(&value.operands[0]),
        _ => value,
    }
}

fn widens_to_plain(cast: &Expression) -> bool {
    let scales = digits(&cast.operands[0].data_type).zip(digits(&cast.data_type));
    scales.is_some_and(|((_, from), (_, to))| to >= from.max(PLAIN_SCALE))
}

fn widens_array(cast: &Expression) -> bool {
    let [from, to] = [&cast.operands[0], cast].map(|array| innermost(&array.data_type));
    cast.data_type.is_nested() && *to == NUMERIC && digits(from).is_some_and(|(_, scale)| scale < PLAIN_SCALE)
}

fn arithmetic(value: &Expression, operator: BinaryOperator, forms: &[Option<Exact>]) -> Option<Exact> {
    let scale_of = |value: &Expression| scale_of(value).unwrap_or(0);
    let [left, right] = [&value.operands[0], &value.operands[1]];
    let [left_is_rounded, right_is_rounded] =
        [0, 1].map(|side| Difference::of(&forms[side..=side]).is_rounded());
    let is_harmless = |factor: &Expression| magnitude(factor).is_some_and(|size| size <= MAX_HARMLESS_FACTOR);
    let hides_a_tiny_term = Difference::of(forms).may_be_tiny;
    let (function, is_rounded, magnifies) = match operator {
        Add => ("add", false, hides_a_tiny_term),
        Subtract => ("subtract", false, hides_a_tiny_term),
        Multiply => (
            "multiply",
            scale_of(value) < scale_of(left) + scale_of(right),
            left_is_rounded && !is_harmless(right) || right_is_rounded && !is_harmless(left),
        ),
        Divide => {
            let divisor = magnitude(right);
            // As for 2 or 100, by which every quotient ends within the spare places.
            let spare = 10_f64.powi((scale_of(value) - scale_of(left)).min(22).into());
            let always_ends = divisor
                .is_some_and(|divisor| divisor.fract() == 0.0 && spare % divisor == 0.0 && divisor < 1e15);
            let is_small = divisor.is_none_or(|divisor| divisor < MAX_HARMLESS_FACTOR.recip());
            ("divide", !always_ends, right_is_rounded || left_is_rounded && is_small)
        }
        Remainder => ("remainder", false, left_is_rounded || right_is_rounded),
        _ => return None,
    };
    if operator != Divide && !is_rounded && forms.iter().all(Option::is_none) {
        return None;
    }
    let mut difference = Difference::of_values(&value.operands, forms);
    // Dividing, or multiplying by a quotient, rounds the given digits in PostgreSQL too.
    difference.has_given_digits &= match operator {
        Divide => !is_rounded,
        Multiply => Difference::of(forms).has_given_digits || !left_is_rounded && !right_is_rounded,
        _ => true,
    };
    let moves_the_point = |factor| magnitude(factor).is_some_and(|size| size.log10().fract() == 0.0);
    let compounds = match operator {
        Multiply => left_is_rounded && !moves_the_point(right) || right_is_rounded && !moves_the_point(left),
        Divide => left_is_rounded && !moves_the_point(right),
        _ => left_is_rounded && right_is_rounded,
    };
    let loss = if magnifies {
        Loss::Any
    } else if compounds {
        Loss::LastPlaces
    } else if is_rounded {
        Loss::OneRounding
    } else {
        Loss::None
    };
    difference.loss = difference.loss.max(loss);
    // A quotient keeps its zeros, as it does in PostgreSQL.
    difference.is_padded &= operator != Divide;
    difference.has_quotient |= operator == Divide || operator == Multiply && difference.has_stored_part;
    difference.has_division |= operator == Divide;
    difference.adds_places |= matches!(operator, Multiply | Divide);
    difference.may_be_tiny |= operator == Divide && !is_constant(right);
    difference.may_cancel |=
        matches!(operator, Subtract | Remainder) && (left_is_rounded || right_is_rounded);
    let operands =
        value.operands.iter().zip(forms).map(|(fixed, form)| form.as_ref().map_or(fixed, |form| &form.value));
    let mut exact = numeric(function, operands.cloned().collect());
    if operator == Subtract && difference.has_quotient && is_beside_stored(&value.operands, forms) {
        let [left, right] = [0, 1].map(|side| {
            as_stored_in(&value.operands, forms, side).unwrap_or_else(|| value.operands[side].clone())
        });
        exact = zero_if_equal(exact, &left, &right);
    }
    Some(Exact { value: exact, difference })
}

/// Whether one of two operands may come from a quotient that was stored, and the other compute it again.
fn is_beside_stored(operands: &[Expression], forms: &[Option<Exact>]) -> bool {
    [(0, 1), (1, 0)].into_iter().any(|(old, new)| {
        let [stored, computed] = [old, new].map(|side| Difference::of([&forms[side]]));
        let is_derived = stored.is_rounded() && stored.has_stored_part && !stored.may_be_tiny;
        computed.is_rounded()
            && (may_be_stored(&operands[old], &forms[old]) || is_derived && !computed.has_stored_part)
    })
}

/// A stored quotient equals the fixed form of a new one, so their `difference` must be zero.
fn zero_if_equal(difference: Expression, left: &Expression, right: &Expression) -> Expression {
    const MAX_DEPTH: usize = 2;
    fn depth(value: &Expression) -> usize {
        usize::from(function_of(value) == ZERO_IF) + value.operands.iter().map(depth).max().unwrap_or(0)
    }
    // Each repeats its operands, so the expression doubles at every level.
    if depth(&difference) >= MAX_DEPTH {
        return difference;
    }
    let data_type = difference.data_type.clone();
    scalar::call(ZERO_IF, vec![difference, left.clone(), right.clone()], data_type)
}

/// Replaces the operands of `value` whose fixed forms would give it another result.
fn use_forms(value: &mut Expression, forms: &[Option<Exact>]) {
    let difference = Difference::of(forms);
    let loss = difference.loss;
    let exact = |index: usize| exact_value(&value.operands[index], forms[index].as_ref());
    let is_number = value.operands[0].data_type.is_decimal();
    match &value.kind {
        ExpressionKind::Cast { .. } if value.data_type == TEXT => value.operands[0] = exact(0),
        ExpressionKind::Call { function, .. } if WRITING.contains(&function.as_str()) => {
            let written = |index: usize| {
                if forms[index].is_some() { exact(index) } else { value.operands[index].clone() }
            };
            value.operands = (0..forms.len()).map(written).collect();
        }
        // A column with the places of a quotient refuses only to round digits that somebody gave.
        ExpressionKind::Call { function, .. }
            if function == EXACT_CAST
                && difference.has_quotient
                && !difference.has_given_digits
                && is_number
                && is_wide(&value.data_type) =>
        {
            *value = rounded_once(&exact(0), difference, &value.data_type)
        }
        _ if loss == Loss::None || !is_number => {}
        ExpressionKind::Cast { .. } => {
            let needs_digits = match scale_of(value).cmp(&scale_of(&value.operands[0])) {
                _ if value.data_type.is_floating() => true,
                std::cmp::Ordering::Less => loss > Loss::OneRounding,
                std::cmp::Ordering::Equal => false,
                std::cmp::Ordering::Greater => true,
            };
            if needs_digits {
                value.operands[0] = exact(0);
            }
        }
        ExpressionKind::Call { function, .. } => match function.as_str() {
            "to_char" => {
                let fraction = untyped_text(&value.operands[1])
                    .and_then(|template| template.split_once(['.', 'D', 'd']));
                let places =
                    fraction.map_or(0, |(_, fraction)| fraction.matches(['0', '9']).count().min(38) as i8);
                if Some(places) >= scale_of(&value.operands[0]) {
                    value.operands[0] = scalar::cast(exact(0), &decimal(38, places));
                } else if loss > Loss::OneRounding {
                    value.operands[0] = beside(exact(0), &value.operands[0]);
                }
            }
            "round" if loss == Loss::OneRounding && scale_of(value) < Some(PLAIN_SCALE) => {}
            function @ ("round" | "trunc" | "floor" | "ceil") => {
                let places = value.operands.get(1).cloned().unwrap_or(scalar::bigint(0));
                *value = scalar::cast(numeric(function, vec![exact(0), places]), &value.data_type);
            }
            "div" => {
                let rest = numeric("remainder", vec![exact(0), exact(1)]);
                let multiple = numeric("subtract", vec![exact(0), rest]);
                *value = scalar::cast(numeric("divide", vec![multiple, exact(1)]), &value.data_type);
            }
            "sign" if difference.may_be_tiny => {
                *value = scalar::cast(numeric("sign", vec![exact(0)]), &value.data_type)
            }
            _ => {}
        },
        ExpressionKind::InList
            if Difference::of(&forms[..1]).is_rounded() && value.operands[1..].iter().all(is_constant) =>
        {
            let needs_digits = |index: usize| {
                Difference::of(&forms[index..=index]).is_rounded()
                    || is_compared_with_exact_form(&value.operands[index], &value.operands[0], loss)
            };
            if (1..forms.len()).any(needs_digits) {
                value.operands = (0..forms.len()).map(|index| sort_key(exact(index))).collect();
            }
        }
        ExpressionKind::Binary(operator) if scalar::negated(*operator).is_some() => {
            compare(&mut value.operands, forms)
        }
        _ => {}
    }
}

/// Fixed forms are compared where they give the same answer, and where the other side may be a stored quotient.
fn compare(operands: &mut [Expression], forms: &[Option<Exact>]) {
    let exact = |side: usize| exact_value(&operands[side], forms[side].as_ref());
    let differences = [0, 1].map(|side| Difference::of(&forms[side..=side]));
    let (side, other) = if differences[0].is_rounded() { (0, 1) } else { (1, 0) };
    let is_exact = if differences[other].is_rounded() {
        !is_beside_stored(operands, forms)
    } else if is_constant(&operands[other]) {
        is_compared_with_exact_form(&operands[other], &operands[side], differences[side].loss)
    } else if differences[side].has_given_digits && !differences[side].adds_places {
        // No column would have rounded it.
        true
    } else {
        // A column cannot hold the rounded result of a formula that reads it, as in `v * (1 + tiny) > v`.
        !differences[side].is_mixed
            && !differences[side].may_cancel
            && operands[other].identity().is_some_and(|column| operands[side].reads().contains(&column))
    };
    let has_few_places = forms[other]
        .as_ref()
        .is_some_and(|form| scale_of(&form.value).is_some_and(|scale| scale < PLAIN_SCALE));
    if is_exact {
        let keys = [0, 1].map(|side| sort_key(exact(side)));
        operands.clone_from_slice(&keys);
    } else if (differences[side].may_be_tiny || differences[side].loss > Loss::OneRounding)
        && has_few_places
        && !is_constant(&operands[other])
    {
        // The other side stays as it is, so that its bounds can still skip files.
        operands[side] = beside(exact(side), &operands[side]);
    } else if let Some(rounded) = as_stored_in(operands, forms, side) {
        operands[side] = scalar::cast(rounded, &operands[side].data_type);
    } else if differences[other].is_rounded() && differences.iter().any(|difference| difference.may_be_tiny) {
        let keys = [0, 1].map(|side| sort_key(tiny_or_fixed(exact(side), operands[side].clone())));
        operands.clone_from_slice(&keys);
    }
}

/// The operand on one `side` as it would have been stored in the other, if that differs from its fixed form.
fn as_stored_in(operands: &[Expression], forms: &[Option<Exact>], side: usize) -> Option<Expression> {
    let (value, form, column) = (&operands[side], forms[side].as_ref()?, unwidened(&operands[1 - side]));
    // A declared scale rounds the exact form, which for a large quotient has fewer places than the fixed one.
    let is_declared = forms[1 - side].is_none() && column.identity().is_some();
    let rounds = match scale_of(column).cmp(&scale_of(unwidened(value))) {
        // A column refuses to round digits that somebody gave, so it cannot hold a rounded product of them.
        std::cmp::Ordering::Less if form.difference.has_given_digits && !form.difference.has_division => {
            false
        }
        std::cmp::Ordering::Less => !is_constant(column),
        std::cmp::Ordering::Equal => is_declared && form.difference.loss < Loss::Any,
        std::cmp::Ordering::Greater => false,
    };
    (rounds && is_wide(&column.data_type) && form.difference.has_quotient)
        .then(|| rounded_once(&exact_value(value, Some(form)), form.difference, &column.data_type))
}

/// A stand-in for `fixed` that lies on the same side as `exact` of any number with fewer places.
fn beside(exact: Expression, fixed: &Expression) -> Expression {
    scalar::call("numeric.beside", vec![exact], fixed.data_type.clone())
}

/// A constant with many digits may be one that a client was shown for the rounded `value`. That was the fixed form if
/// it has the same places, as Arrow's numbers do, and otherwise the exact one.
fn is_compared_with_exact_form(constant: &Expression, value: &Expression, loss: Loss) -> bool {
    let [written, fixed] = [constant, value].map(|number| scale_of(unwidened(number)));
    let size = magnitude(constant).unwrap_or_default();
    if format!("{size:e}").len() > MANY_DIGITS {
        return written != fixed;
    }
    loss > Loss::OneRounding || written > Some(PLAIN_SCALE) || size < TINY
}

fn scale_of(value: &Expression) -> Option<i8> {
    digits(&value.data_type).map(|(_, scale)| scale)
}

/// As [`crossdock_expression::fold`], but a constant that has an exact form stays a formula.
pub fn fold(value: &Expression) -> Expression {
    fn has_many_places(value: &Expression) -> bool {
        has_part(&value.data_type, &is_wide) || value.operands.iter().any(has_many_places)
    }
    if !has_many_places(value) {
        return crossdock_expression::fold(value);
    }
    let mut mended = value.clone();
    if is_constant(value) && mend(&mut mended, &Known::new()).is_none() {
        return crossdock_expression::fold(&mended);
    }
    Expression {
        kind: value.kind.clone(),
        operands: value.operands.iter().map(fold).collect(),
        data_type: value.data_type.clone(),
    }
}

/// A constant as it is to be evaluated, and whether that rounds it.
pub fn alone(mut constant: Expression) -> (Expression, bool) {
    let is_rounded = mend(&mut constant, &Known::new()).is_some_and(|form| form.difference.is_rounded());
    (constant, is_rounded)
}
