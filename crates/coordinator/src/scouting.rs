//! Chooses the files of each scan, and sends scouts ahead of those that want only their first rows.
//!
//! Statistics cannot tell where "this customer's ten latest orders" end, since they do not say how many
//! rows of a file will pass. A scout is a stage that counts them, from the latest row group backwards,
//! and stops at ten. Whatever is older than the last row group that it needed is then never read.

use std::collections::HashMap;

use crossdock_catalog::{Table, Top};
use crossdock_plan::{Expression, FileSplit, Query, Relation, Scan, Source, SourceId};
use crossdock_planner::{ClusterShape, StageGraph};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use futures::future::try_join_all;

use crate::Pinned;
use crate::distributed::Watch;

/// A scan of fewer splits is over before a scout would be back.
const LEAST_SPLITS: usize = 16;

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
    watch: &Watch,
    query: Query,
    mut files: Files,
    tables: &Pinned,
    shape: ClusterShape,
) -> Result<StageGraph> {
    let mut scouts = Scouts { watch, shape, sent: 0 };
    let is_repeatable = |filter: &Expression| !filter.is_volatile();
    for scan in query.scans().collect::<Vec<_>>() {
        let (table, mut tops, count) =
            (table_of(scan, tables)?, Top::of(scan, &query), files[&scan.source].len());
        if tops.is_empty() || count < LEAST_SPLITS || !scan.filter.as_ref().is_some_and(is_repeatable) {
            continue;
        }
        for top in &mut tops {
            top.last = scouts.find_last(table, scan, top, count).await?;
        }
        if tops.iter().all(|top| top.last.is_some()) {
            files.insert(scan.source, table.splits(scan, tops).await?);
        }
    }
    Ok(StageGraph::new(watch.query(), query, files, shape).after_stages(scouts.sent))
}

struct Scouts<'a> {
    watch: &'a Watch,
    shape: ClusterShape,
    sent: u32,
}

impl Scouts<'_> {
    /// A value by which enough rows have passed the filter. The scan would otherwise read `count` splits.
    async fn find_last(
        &mut self,
        table: &Table,
        scan: &Scan,
        top: &Top,
        count: usize,
    ) -> Result<Option<ScalarValue>> {
        let (ranked, lasts): (Vec<_>, Vec<_>) = table.first_splits(scan, top).await?.into_iter().unzip();
        // If the files are in no order by the key, even the best news would rule out little.
        let at_best = Top { last: lasts.first().cloned(), ..top.clone() };
        if table.splits(scan, vec![at_best]).await?.len() > count / 2 {
            return Ok(None);
        }
        let input = Box::new(Relation::Scan(Scan { output: Vec::new(), ..scan.clone() }));
        let query =
            Query { shared: Vec::new(), root: Relation::Limit { input, skip: 0, fetch: Some(top.rows) } };
        let files = Files::from([(scan.source, ranked)]);
        let mut graph = StageGraph::new(self.watch.query(), query, files, self.shape).after_stages(self.sent);
        // With too little to read for more than one task, the scout would be the whole of its plan.
        let Some(stage) = graph.advance()?.pop().filter(|stage| !stage.is_result) else { return Ok(None) };
        self.sent += 1;
        let found = self.watch.run_aside(stage.clone()).await?;
        if found.iter().map(|manifest| manifest.rows()).sum::<u64>() < top.rows {
            return Ok(None);
        }
        let read = (0..found.len() as u32).map(|task| match &stage.task(task).sources[&scan.source] {
            Source::Files(splits) => splits.len(),
            Source::Pieces { .. } => 0,
        });
        Ok(lasts[..read.sum()].last().cloned())
    }
}
