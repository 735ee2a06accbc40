//! What a statement gives back, and what is known of that before it runs.

use arrow::datatypes::DataType;
use crossdock_protocol::Result;

use crate::{Column, CopyFormat, Load, Rows};

pub enum Outcome {
    Rows(Rows),
    Copy(Rows, CopyFormat),
    /// The client is to send rows. They are a part of a block, which is implicit if there was none.
    CopyIn(Box<Load>, CopyFormat),
    /// PostgreSQL's command tag, such as `SET` or `INSERT 0 12`.
    Done(String),
    /// Prepared statements belong to the protocol, which should forget this one, or all of them.
    Deallocate {
        statement: Option<String>,
        tag: &'static str,
    },
}

impl Outcome {
    pub(crate) fn done(tag: impl Into<String>) -> Result<Self> {
        Ok(Self::Done(tag.into()))
    }
}

#[derive(Default)]
pub struct Description {
    pub parameters: Vec<DataType>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<Column>>,
}
