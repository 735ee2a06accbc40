//! `JSON_EXISTS`, `JSON_VALUE` and `JSON_QUERY` as PostgreSQL 17 has them. `syntax/sql_json.rs` lists their arguments.

use crossdock_plan::{Expression, Extension};
use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::{self, Expr};

use super::conditionals::tried;
use super::{Binder, refuse};
use crate::tree::scalar;
use crate::typing::calls::{scalar_call, undefined};
use crate::typing::{self, TEXT, extensions, strings};

impl Binder<'_> {
    pub(super) fn sql_json(&mut self, name: &str, written: &[&Expr]) -> Result<Expression> {
        let values = self.values(written.iter().copied())?;
        let values = self.repeatable(values);
        let malformed = || undefined(name, &values);
        let [input, path, variables, clauses @ ..] = &values[..] else { return Err(malformed()) };
        let search = [json_text(input)?, typing::convert(path.clone(), &TEXT)?, json_text(variables)?];
        let is_null = scalar::any(search[..2].iter().cloned().map(scalar::is_null));
        let is_set = |flag: &Expression| *flag == scalar::boolean(true);
        let value = match (name, clauses, written.last()) {
            ("json_exists", [on_error], _) => {
                let on_error = typing::untyped_text(on_error).ok_or_else(malformed)?;
                let is_silent = scalar::boolean(on_error != "error");
                let found = scalar_call("json.path_exists", [&search[..], &[is_silent]].concat())?;
                on_error.parse().into_iter().map(scalar::boolean).fold(found, scalar::coalesce)
            }
            (
                _,
                [wrapping @ .., fails_if_empty, on_empty, fails, on_error],
                Some(Expr::Cast { data_type, .. }),
            ) => {
                let shape = match wrapping {
                    [] if is_json(on_error) => scalar::text("scalar"),
                    [] => scalar::text("text of a scalar"),
                    [_, omits_quotes] if is_set(omits_quotes) => scalar::text("unquoted"),
                    [wrapper, _] => wrapper.clone(),
                    _ => return Err(malformed()),
                };
                let options = [scalar::boolean(!is_set(fails)), shape, fails_if_empty.clone()];
                let found = scalar_call("json.path_result", [&search[..], &options].concat())?;
                let text = scalar_call("array_element", vec![found.clone(), scalar::bigint(1)])?;
                let mut value = self.read_as(text.clone(), data_type)?;
                if !is_set(fails) {
                    value = scalar::coalesce(tried(value)?, on_error.clone());
                }
                let value = scalar::when(scalar::is_null(text), scalar::null(&value.data_type), value);
                let count = scalar::cast(
                    scalar_call("cardinality", vec![found.clone()])?,
                    &scalar::bigint(0).data_type,
                );
                let value = scalar::when(scalar::equal(count, scalar::bigint(0)), on_empty.clone(), value);
                scalar::when(scalar::is_null(found), on_error.clone(), value)
            }
            _ => return Err(malformed()),
        };
        Ok(scalar::when(is_null, scalar::null(&value.data_type), value))
    }

    fn read_as(&mut self, text: Expression, name: &ast::DataType) -> Result<Expression> {
        let value = self.cast(text, name)?;
        // A cast would cut what PostgreSQL takes for an error here.
        let has_length = strings::is_string(&value.data_type)
            && !matches!(name, ast::DataType::Text | ast::DataType::Varchar(None));
        refuse([(has_length, "RETURNING text of a limited length")]).map(|()| value)
    }
}

fn is_json(value: &Expression) -> bool {
    matches!(Extension::of(&value.data_type), Some(Extension::Json | Extension::Jsonb))
}

/// The text of a value as `jsonb`.
fn json_text(value: &Expression) -> Result<Expression> {
    if !(is_json(value) || strings::is_string(&value.data_type) || value.data_type.is_null()) {
        let name = crossdock_plan::type_name(&value.data_type);
        return Err(ErrorKind::TypeMismatch.with(format!("cannot cast type {name} to jsonb")));
    }
    Ok(typing::settled(extensions::unwrap(scalar::cast(value.clone(), &Extension::Jsonb.data_type()))))
}
