//! A parsed statement, with what a protocol needs to know of it before it runs.

use std::ops::ControlFlow;
use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{StatementKind, ast};

use crate::{copy, pg_catalog, shorthand};

/// The wire protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Cheap to clone.
#[derive(Clone)]
pub struct Statement {
    pub(crate) parsed: crossdock_sql::Statement,
    parameter_count: usize,
}

impl Statement {
    pub(crate) fn parse_all(text: &str) -> Result<Vec<Self>> {
        crossdock_sql::parse(text)?.into_iter().map(Self::new).collect()
    }

    fn new(mut parsed: crossdock_sql::Statement) -> Result<Self> {
        if let StatementKind::Sql(syntax) = &mut parsed.kind
            && let Some(ast::Statement::Copy { source, to: true, .. }) = Arc::get_mut(syntax)
        {
            copy::select_from_table(source)?;
        }
        shorthand::expand(&mut parsed)?;
        let mut parameter_count = 0;
        if let Some(query) = parsed.query() {
            let _: ControlFlow<()> = ast::visit_expressions(query, |expression| {
                parameter_count = parameter_count.max(parameter_number(expression).unwrap_or(0));
                ControlFlow::Continue(())
            });
        }
        if parameter_count > MAX_PARAMETERS {
            return Err(ErrorKind::TooComplex.with(format!("there is no parameter ${parameter_count}")));
        }
        pg_catalog::restate(&mut parsed)?;
        Ok(Self { parsed, parameter_count })
    }

    /// The highest `$n` in it.
    pub fn parameter_count(&self) -> usize {
        self.parameter_count
    }

    /// A statement that returns rows changes no table.
    pub fn returns_rows(&self) -> bool {
        use ast::Statement::{Explain, Fetch, Query, ShowVariable};
        matches!(self.syntax(), Some(Query(_) | Explain { .. } | ShowVariable { .. } | Fetch { .. }))
    }

    /// Whether its only effect is on the statements that follow it in the same session.
    pub fn lasts_for_the_session(&self) -> bool {
        use ast::Statement::{Declare, Set, StartTransaction};
        matches!(self.syntax(), Some(Set(_) | StartTransaction { .. } | Declare { .. }))
    }

    /// `None` for the statements that are ours alone.
    pub(crate) fn syntax(&self) -> Option<&ast::Statement> {
        match &self.parsed.kind {
            StatementKind::Sql(statement) => Some(statement),
            _ => None,
        }
    }
}

pub(crate) fn parameter_number(expression: &ast::Expr) -> Option<usize> {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expression else {
        return None;
    };
    name.strip_prefix('$')?.parse().ok()
}
