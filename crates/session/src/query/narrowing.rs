//! Lets a query's filters shorten the listing of a partitioned folder. See [`Survey`].

use std::sync::Arc;

use crossdock_catalog::{Survey, Table};
use crossdock_plan::{Origin, Scan, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{Bound, Context};

use crate::{Session, Statement};

/// How far the only folder of a statement has come.
pub(crate) enum Narrowing {
    Untried,
    Surveyed(Box<Survey>),
    /// `None` if the whole folder is to be listed.
    Settled(Option<Arc<Table>>),
}

impl Session {
    /// The table that stands for the only one of `folders`, if any does.
    pub(crate) async fn part_of_folder(
        &self,
        statement: &Statement,
        folders: &[TableRef],
        narrowing: &mut Narrowing,
    ) -> Result<Option<Arc<Table>>> {
        let [TableRef { origin: Origin::Files(set), .. }] = folders else { return Ok(None) };
        if let Narrowing::Settled(table) = narrowing {
            return Ok(table.clone());
        }
        // Whatever reads the folder again in this snapshot may need other partitions as they were now.
        if !statement.private_tables.is_empty() || self.is_in_repeatable_block() {
            return Ok(None);
        }
        let survey = self.catalog.survey(set.clone(), self.is_administrator(), self.time_zone());
        let Some(survey) = unless_failed(Box::pin(survey).await)? else { return Ok(None) };
        let sample = survey.sample();
        *narrowing = Narrowing::Surveyed(Box::new(survey));
        Ok(Some(sample))
    }

    /// `context` has the survey's sample in place of the folder.
    pub(crate) async fn narrow(
        &self,
        statement: &Statement,
        context: Result<Context>,
        survey: &Survey,
    ) -> Result<Narrowing> {
        let narrowed = async {
            let (_, scans, ..) =
                self.bind_in(statement, context?, self.allowance().nothing(), scans_of_folder).await?;
            survey.table_for(&scans).await
        };
        unless_failed(Box::pin(narrowed).await).map(Narrowing::Settled)
    }
}

fn scans_of_folder(bound: &Bound) -> Vec<Scan> {
    bound.query.scans().filter(|scan| matches!(scan.table.origin, Origin::Files(_))).cloned().collect()
}

/// What fails on some partitions may succeed on all. An outage would only be waited for twice.
fn unless_failed<T>(outcome: Result<Option<T>>) -> Result<Option<T>> {
    outcome.or_else(|error| if error.kind == ErrorKind::StoreUnavailable { Err(error) } else { Ok(None) })
}
