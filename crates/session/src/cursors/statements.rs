//! Runs `DECLARE`, `FETCH` and `CLOSE`.

use std::collections::VecDeque;
use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::FetchDirection;
use crossdock_sql::{ast, identifier};
use datafusion_common::ScalarValue;
use futures::StreamExt;
use parking_lot::Mutex;

use super::{Cursor, MAX_CURSORS, Remainder};
use crate::{Column, Outcome, Role, Session, Statement};

impl Session {
    pub fn cursor_columns(&self, name: &str) -> Option<&[Column]> {
        self.cursors.0.get(name).map(|cursor| cursor.columns.as_slice())
    }

    pub(crate) fn fetch(&self, name: &ast::Ident, direction: &FetchDirection) -> Result<Outcome> {
        if let Some(cursor) = self.cursors.0.get(&identifier(name)) {
            if cursor.is_administrators {
                self.user.require(Role::Administer)?;
            }
            self.database.users().refresh(&self.user.acting_as(&cursor.user))?;
            self.require_reads_again(&cursor.reads)?;
        }
        self.cursors.fetch(name, direction)
    }

    pub(crate) async fn declare(
        &mut self,
        statement: &Statement,
        declaration: &ast::Declare,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        let outlasts_block = declaration.hold == Some(true);
        let ([name], None | Some(false), None | Some(false)) =
            (&declaration.names[..], declaration.scroll, declaration.binary)
        else {
            return Err(ErrorKind::Unsupported.with("scrolling and binary cursors are not supported"));
        };
        if self.block.is_none() && !outlasts_block {
            return Err(ErrorKind::Unsupported.with("DECLARE CURSOR can only be used in transaction blocks"));
        }
        if self.cursors.0.contains_key(&identifier(name)) {
            return Err(ErrorKind::AlreadyExists.with(format!("cursor {name} already exists")));
        }
        if self.cursors.0.len() >= MAX_CURSORS {
            return Err(
                ErrorKind::TooComplex.with(format!("a session may have at most {MAX_CURSORS} cursors"))
            );
        }
        let rows = self.select(statement, parameters).await?;
        let columns = rows.columns.clone();
        let reads = self.rights_used(std::mem::take(&mut self.reads.lock()));
        let remainder =
            Arc::new(Mutex::new(Some(Remainder { first: None, ahead: VecDeque::new(), rest: rows.fuse() })));
        self.cursors.0.insert(
            identifier(name),
            Cursor {
                columns,
                declared: self.moment,
                outlasts_block,
                reads,
                user: self.user.clone(),
                is_administrators: self.is_administrator(),
                _charge: statement.charge.clone(),
                remainder,
            },
        );
        Outcome::done("DECLARE CURSOR")
    }
}
