//! Plans as `EXPLAIN` shows them.

use std::fmt::{self, Display, Formatter};

use crate::Relation;

impl Display for Relation {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}
