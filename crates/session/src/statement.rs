//! A parsed statement, with what a protocol needs to know of it before it runs.

use std::ops::ControlFlow;
use std::sync::Arc;

use crossdock_coordinator::{Allowance, Charge, Meter};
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
    /// For all the statements of one text.
    pub(crate) charge: Arc<Charge>,
}

impl Statement {
    pub(crate) fn parse_all(text: &str, allowance: &Allowance) -> Result<Vec<Self>> {
        let (meter, mut charge) = (Meter::start(), allowance.nothing());
        let mut parsed = crossdock_sql::parse_within(text, |bytes| charge.resize(bytes))?;
        let parameter_counts: Vec<_> = parsed.iter_mut().map(Self::prepare).collect::<Result<_>>()?;
        charge.resize(meter.held_bytes())?;
        let charge = Arc::new(charge);
        let statement = |(parsed, parameter_count)| Self { parsed, parameter_count, charge: charge.clone() };
        Ok(parsed.into_iter().zip(parameter_counts).map(statement).collect())
    }

    /// Rewrites what the binder does not know, and returns the number of parameters.
    fn prepare(parsed: &mut crossdock_sql::Statement) -> Result<usize> {
        if let StatementKind::Sql(syntax) = &mut parsed.kind
            && let Some(ast::Statement::Copy { source, to: true, .. }) = Arc::get_mut(syntax)
        {
            copy::select_from_table(source)?;
        }
        shorthand::expand(parsed)?;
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
        pg_catalog::restate(parsed)?;
        Ok(parameter_count)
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
