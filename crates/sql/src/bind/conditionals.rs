//! Trino's `if` and `try`, which look like calls but decide how their arguments are computed.

use crossdock_expression::{TRY, TRY_DATE_PARSE, is_caused_by_a_value};
use crossdock_plan::{Expression, ExpressionKind};
use crossdock_protocol::Result;
use sqlparser::ast::{self, Expr};

use super::{Binder, refuse};
use crate::syntax::unbracketed;
use crate::tree::safety::cannot_fail;
use crate::tree::scalar;
use crate::typing::{self, TEXT};

impl Binder<'_> {
    pub(super) fn if_call(
        &mut self,
        condition: &Expr,
        then: &Expr,
        otherwise: Option<&Expr>,
    ) -> Result<Expression> {
        self.case(None, &[ast::CaseWhen { condition: condition.clone(), result: then.clone() }], otherwise)
    }

    pub(super) fn try_call(&mut self, syntax: &Expr) -> Result<Expression> {
        let value = match (self.value(syntax), unbracketed(syntax)) {
            // A cast reads a quoted literal at once.
            (Err(error), Expr::Cast { expr, data_type, .. })
                if is_caused_by_a_value(&error) && matches!(unbracketed(expr), Expr::Value(_)) =>
            {
                self.cast(scalar::null(&TEXT), data_type)?
            }
            (value, _) => value?,
        };
        tried(value)
    }
}

/// The value, or a null where it fails.
pub fn tried(mut value: Expression) -> Result<Expression> {
    // The rows beside one that fails are computed again, which would favour the draws that succeed.
    refuse([(value.is_volatile(), "a random value in try")])?;
    if cannot_fail(&value) {
        return Ok(value);
    }
    // Reading text often fails in many rows, and it is far faster to give their nulls than to search for them.
    match &mut value.kind {
        ExpressionKind::Cast { null_on_failure } if value.operands[0].data_type == TEXT => {
            *null_on_failure |= !typing::is_compound(&value.data_type)
        }
        ExpressionKind::Call { function, .. } if function == "date_parse" => {
            *function = TRY_DATE_PARSE.to_owned()
        }
        ExpressionKind::Call { function, .. } if function == "strptime" => {
            *function = "try_strptime".to_owned()
        }
        _ => {}
    }
    let data_type = value.data_type.clone();
    Ok(scalar::call(TRY, vec![value], data_type))
}
