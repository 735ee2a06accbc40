//! Trino's `PREPARE` and `EXECUTE`. The statements that a protocol prepares are the protocol's to keep.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_coordinator::Charge;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::{Dialect, Prepared, StatementKind, with_arguments};

use crate::{Session, Statement};

/// Each text by its name, with the charge for it.
pub(crate) type PreparedTexts = HashMap<String, (Arc<str>, Arc<Charge>)>;

impl Session {
    /// Puts in the place of each `EXECUTE` the statement that it stands for.
    pub(super) async fn resolve_executions(&self, statements: &mut [Statement]) -> Result<()> {
        let mut earlier_in_text = HashMap::new();
        for statement in statements {
            match &statement.parsed.kind {
                StatementKind::Prepared(Prepared::Define { name, text }) => {
                    earlier_in_text.insert(name.clone(), text.clone());
                }
                StatementKind::Prepared(Prepared::Execute { name, arguments }) => {
                    let text = earlier_in_text.get(name).or(self.prepared.get(name).map(|(text, _)| text));
                    let missing = || {
                        ErrorKind::UndefinedObject
                            .with(format!("prepared statement \"{name}\" does not exist"))
                    };
                    let text = text.ok_or_else(missing)?;
                    let parsed = self.parse_in(Dialect::Trino, with_arguments(text, arguments)?).await;
                    let parsed = parsed.map_err(|error| Error { position: None, ..error })?;
                    // A client of Trino's protocol sends the text itself.
                    let Ok([mut parsed]) = <[Statement; 1]>::try_from(parsed) else {
                        return Err(ErrorKind::Syntax.with(format!("\"{name}\" is not one statement")));
                    };
                    parsed.executes = Some((name.clone(), text.clone()));
                    *statement = parsed;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A driver may keep an `EXECUTE` that it has had parsed, for longer than the name keeps its meaning.
    pub(super) fn check_is_still_prepared(&self, statement: &Statement) -> Result<()> {
        match &statement.executes {
            Some((name, text)) if self.prepared.get(name).is_none_or(|(now, _)| now != text) => {
                let message =
                    format!("prepared statement \"{name}\" has changed since this EXECUTE was parsed");
                Err(ErrorKind::Unsupported.with(message))
            }
            _ => Ok(()),
        }
    }
}
