//! Chooses the files of each scan, and sends scouts ahead of those that want only their first rows.
//!
//! Statistics cannot tell where "this customer's ten latest orders" end, since they do not say how many
//! rows of a file will pass. A scout is a stage that counts them, from the latest row group backwards,
//! and stops at ten. Whatever is older than the last row group that it needed is then never read.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_catalog::{Table, Top};
use crossdock_plan::{Expression, FileSplit, Query, Relation, Scan, Source, SourceId};
use crossdock_planner::{ClusterShape, Stage, StageGraph};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use futures::future::try_join_all;

use crate::Pinned;
use crate::driver::Driver;

/// A scan of fewer splits is over before a scout would be back.
const MIN_SPLITS: usize = 16;

pub(crate) type Files = HashMap<SourceId, Vec<FileSplit>>;

/// What statistics alone leave to be read.
pub(crate) async fn files(query: &Query, tables: &Pinned) -> Result<Files> {
    let scans = query.scans().map(|scan| async move {
        Ok((scan.source, table_of(scan, tables)?.splits(scan, Top::of(scan, query)).await?))
    });
    try_join_all(scans.collect::<Vec<_>>()).await.map(Files::from_iter)
}

fn table_of<'a>(scan: &Scan, tables: &'a Pinned) -> Result<&'a Table> {
    let unpinned = || ErrorKind::Internal.with(format!("table {} was not pinned", scan.table.name));
    Ok(tables.get(&scan.table).ok_or_else(unpinned)?)
}

/// The plan of `query`, over what is left of `files` once the scouts are back.
pub(crate) async fn plan(
    driver: &Driver,
    query: Query,
    mut files: Files,
    tables: &Pinned,
    shape: ClusterShape,
) -> Result<StageGraph> {
    let mut scouts = Scouts { driver, shape, sent: 0 };
    let is_repeatable = |filter: &Expression| !filter.is_volatile();
    for scan in query.scans().collect::<Vec<_>>() {
        let (table, mut tops) = (table_of(scan, tables)?, Top::of(scan, &query));
        let splits = files[&scan.source].len();
        // Without a filter, statistics have already told all that a scout could.
        if tops.is_empty() || splits < MIN_SPLITS || !scan.filter.as_ref().is_some_and(is_repeatable) {
            continue;
        }
        for top in &mut tops {
            top.last = scouts.find_last(table, scan, top, splits).await?;
        }
        if tops.iter().all(|top| top.last.is_some()) {
            files.insert(scan.source, table.splits(scan, tops).await?);
        }
    }
    Ok(StageGraph::new(driver.query(), query, files, shape).after_stages(scouts.sent))
}

struct Scouts<'a> {
    driver: &'a Driver,
    shape: ClusterShape,
    sent: u32,
}

impl Scouts<'_> {
    /// A value of the key by which enough rows have passed the filter. Without it, the scan reads `splits`.
    async fn find_last(
        &mut self,
        table: &Table,
        scan: &Scan,
        top: &Top,
        splits: usize,
    ) -> Result<Option<ScalarValue>> {
        let (ranked, lasts): (Vec<_>, Vec<_>) = table.first_splits(scan, top).await?.into_iter().unzip();
        // If the files are in no order by the key, even the best news would rule out little.
        let at_best = Top { last: lasts.first().cloned(), ..top.clone() };
        if table.splits(scan, vec![at_best]).await?.len() > splits / 2 {
            return Ok(None);
        }
        let Some(scout) = self.plan_scout(scan, ranked, top.rows)? else { return Ok(None) };
        self.sent += 1;
        // A stage that has enough rows ends with its leading tasks, and those hold the leading splits.
        let leading = self.driver.run_aside(&scout).await?;
        if leading.iter().map(|manifest| manifest.rows()).sum::<u64>() < top.rows {
            return Ok(None);
        }
        let read = (0..leading.len() as u32).map(|task| match &scout.task(task).sources[&scan.source] {
            Source::Files(splits) => splits.len(),
            Source::Pieces { .. } => 0,
        });
        Ok(lasts[..read.sum()].last().cloned())
    }

    /// A stage that reads `ranked` in order, until `rows` have passed. `None` if it would be a single task.
    fn plan_scout(&self, scan: &Scan, ranked: Vec<FileSplit>, rows: u64) -> Result<Option<Arc<Stage>>> {
        let input = Box::new(Relation::Scan(Scan { output: Vec::new(), ..scan.clone() }));
        let query = Query { shared: Vec::new(), root: Relation::Limit { input, skip: 0, fetch: Some(rows) } };
        let files = Files::from([(scan.source, ranked)]);
        let mut graph =
            StageGraph::new(self.driver.query(), query, files, self.shape).after_stages(self.sent);
        Ok(graph.advance()?.pop().filter(|stage| !stage.is_result))
    }
}
