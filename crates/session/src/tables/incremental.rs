//! Refreshes a materialized view from the files that its sources have gained.
//!
//! Filters, projections and inner joins are *linear* in each table: their rows over old and new files together are
//! their rows over each. So with two sources, a view gains `new A ⋈ old B` and `all A ⋈ new B`.
//!
//! Each refresh leaves a [`Checkpoint`] in the view's properties. It states that certain files of the view are the result
//! of a certain plan over certain files, which stays true for ever. After any other change, such as a delete, a compaction or a
//! new definition of a view below, the digest no longer matches and the view is recomputed.

use std::collections::HashSet;
use std::sync::Arc;

use crossdock_catalog::{CommittedFile, REFRESH_CHECKPOINT, Table, TableChange};
use crossdock_coordinator::{Key, Pinned, is_repeatable};
use crossdock_plan::{Origin, Query, Relation, Side, SourceId, TableRef};
use crossdock_protocol::Result;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    /// How many files each source had.
    files: Vec<usize>,
    digest: String,
}

/// What the result of a view's query depends on.
pub(super) struct Inputs {
    plan: Key,
    sources: Vec<Source>,
}

struct Source {
    name: TableRef,
    files: Vec<CommittedFile>,
}

/// What brings a view up to date.
pub(super) enum Refresh {
    Nothing,
    Append(Box<Query>),
    Recompute,
}

impl Inputs {
    /// Returns `None` if the result depends on more than the files of the cluster's own tables.
    pub(super) async fn of(query: &Query, pinned: &Pinned) -> Result<Option<Self>> {
        let Some(plan) = Key::of_plan(query) else { return Ok(None) };
        let mut sources = Vec::<Source>::new();
        for name in Vec::from_iter(query.scans().map(|scan| scan.table.clone())) {
            if name.origin != Origin::Cluster {
                return Ok(None);
            }
            if sources.iter().all(|source| source.name != name) {
                sources.push(Source { files: pinned[&name].files_in_commit_order().await?, name });
            }
        }
        Ok(Some(Self { plan, sources }))
    }

    /// Returns the change that records that `view` now holds the result.
    pub(super) async fn checkpoint(&self, view: &Table) -> Result<TableChange> {
        let files: Vec<_> = self.sources.iter().map(|source| source.files.len()).collect();
        let digest = self.digest(&files, view).await?;
        let value = digest.map(|digest| serde_json::json!(Checkpoint { files, digest }).to_string());
        Ok(TableChange::Property { key: REFRESH_CHECKPOINT.into(), value })
    }

    /// The digest covers the plan, the view's files, and so many of each source's first files.
    async fn digest(&self, counts: &[usize], view: &Table) -> Result<Option<String>> {
        let mut key = Key::builder("refresh").with(env!("CARGO_PKG_VERSION")).with(&self.plan).with(counts);
        for (source, &count) in self.sources.iter().zip(counts) {
            key = key.with(&source.files.get(..count));
        }
        Ok(key.with(&view.files_in_commit_order().await?).finish().map(|key| key.to_string()))
    }

    /// Adds to `pinned` the parts of tables that the returned query reads.
    pub(super) async fn plan_refresh(
        &self,
        view: &Table,
        query: &Query,
        pinned: &mut Pinned,
    ) -> Result<Refresh> {
        let stored = view.properties().get(REFRESH_CHECKPOINT);
        let Some(Checkpoint { files, digest }) = stored.and_then(|text| serde_json::from_str(text).ok())
        else {
            return Ok(Refresh::Recompute);
        };
        if self.digest(&files, view).await? != Some(digest) {
            return Ok(Refresh::Recompute);
        }
        let grown: Vec<_> =
            self.sources.iter().zip(files).filter(|(source, old)| source.files.len() > *old).collect();
        if grown.is_empty() {
            return Ok(Refresh::Nothing);
        }
        Ok(gained_rows(query, &grown, pinned).map(Box::new).map_or(Refresh::Recompute, Refresh::Append))
    }
}

/// Returns the query of the rows that `query` has gained. Each source in `grown` comes with its number of old files.
fn gained_rows(query: &Query, grown: &[(&Source, usize)], pinned: &mut Pinned) -> Option<Query> {
    // The old rows and the new must meet the same rows of a join's other side, even if that chooses among ties.
    if !query.shared.iter().chain([&query.root]).all(is_repeatable) {
        return None;
    }
    let mut gained = query.clone();
    for &(Source { name, files }, old) in grown {
        let urls =
            |files: &[CommittedFile]| HashSet::from_iter(files.iter().map(|file| file.file.url.clone()));
        let is_read_once = query.scans().filter(|scan| scan.table == *name).count() == 1;
        // Files are chosen by their URLs, and another writer may have committed one twice.
        if !is_read_once || !is_linear_in(&query.root, name) || urls(files).len() < files.len() {
            return None;
        }
        for (part, others) in [(old_part(name), &files[old..]), (new_part(name), &files[..old])] {
            let estimate = query.estimates.get(name).map(|estimate| (part.clone(), estimate.clone()));
            Arc::make_mut(&mut gained.estimates).extend(estimate);
            pinned.insert(part, pinned[name].without_files(urls(others)));
        }
    }
    let source_count = query.scans().map(|scan| scan.source.0 + 1).max()?;
    let term = |number: usize| {
        let mut term = query.root.clone();
        for_each_scan(&mut term, &mut |source, table| {
            source.0 += number as u32 * source_count;
            match grown[number..].iter().position(|(grown, _)| grown.name == *table) {
                Some(0) => *table = new_part(table),
                Some(_) => *table = old_part(table),
                None => {}
            }
        });
        term
    };
    gained.root =
        if grown.len() == 1 { term(0) } else { Relation::Union((0..grown.len()).map(term).collect()) };
    Some(gained)
}

fn old_part(table: &TableRef) -> TableRef {
    part_of(table, "old")
}

fn new_part(table: &TableRef) -> TableRef {
    part_of(table, "new")
}

/// Nobody can create a table in the schema `system`, so this name is no other table's.
fn part_of(table: &TableRef, part: &str) -> TableRef {
    let name = format!("{part} rows of {:?}.{:?}", table.schema, table.name);
    TableRef { schema: crate::system_names::SCHEMA.into(), name, ..table.clone() }
}

/// Whether `relation` reads `table`, and treats each of its rows by itself.
fn is_linear_in(relation: &Relation, table: &TableRef) -> bool {
    match relation {
        Relation::Scan(scan) => scan.table == *table,
        Relation::Filter { input, .. }
        | Relation::Project { input, .. }
        | Relation::Unnest { input, .. }
        | Relation::Barrier { input, .. } => is_linear_in(input, table),
        Relation::Join(join) => [Side::Left, Side::Right]
            .into_iter()
            .any(|side| join.kind.may_replicate(side.other()) && is_linear_in(join.side(side), table)),
        _ => false,
    }
}

fn for_each_scan(relation: &mut Relation, change: &mut impl FnMut(&mut SourceId, &mut TableRef)) {
    match relation {
        Relation::Scan(scan) => change(&mut scan.source, &mut scan.table),
        _ => relation.inputs_mut().into_iter().for_each(|input| for_each_scan(input, change)),
    }
}
