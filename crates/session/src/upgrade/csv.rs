//! The rules for CSV changed within catalog format 3. A stored query from before is given the options that keep its
//! reading. It stays resolved, so only its text and the keys of its sources change.

use std::collections::BTreeSet;

use crossdock_catalog::{CsvBuild, View};
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use futures::StreamExt;

use super::files::with_format_3_readings;
use super::{CONCURRENT_VIEWS, Resolved, Upgrade};
use crate::views::sources::key_of;

impl Upgrade {
    /// Fails if any query is left.
    pub(super) async fn keep_csv_readings(&mut self) -> Result<()> {
        let catalog = self.database.coordinator().catalog().clone();
        for build in CsvBuild::ALL {
            if let (Some(found), None) = (&self.found, catalog.earlier_csv_queries(build)) {
                let views = found.views_of_files().await?;
                let checksums = views.iter().map(|(_, view)| view.query_checksum()).collect();
                catalog.set_earlier_csv_queries(build, checksums).await?;
            }
        }
        self.found = None;
        let mut outcome = Ok(());
        for build in CsvBuild::ALL {
            outcome = outcome.and(self.keep_csv_readings_of(build).await);
        }
        outcome
    }

    async fn keep_csv_readings_of(&self, build: CsvBuild) -> Result<()> {
        let catalog = self.database.coordinator().catalog();
        let earlier = catalog.earlier_csv_queries(build).unwrap_or_default();
        // A query that still waits as one of a3f88f76 would lose its place in that list if its text changed here.
        let older = catalog.earlier_csv_queries(CsvBuild::A3f88f76).filter(|_| build != CsvBuild::A3f88f76);
        let older = older.unwrap_or_default();
        let mut views = catalog.transaction().views_of_files().await?;
        views.retain(|(_, view)| {
            earlier.contains(&view.query_checksum()) && !older.contains(&view.query_checksum())
        });
        let attempts = views.iter().map(|(name, view)| async move {
            let error = self.keep_csv_reading(name, view, build).await.err()?;
            tracing::info!(view = %name, %error, "a view cannot be upgraded yet");
            Some(view.query_checksum())
        });
        let outcomes: Vec<_> = futures::stream::iter(attempts.collect::<Vec<_>>())
            .buffer_unordered(CONCURRENT_VIEWS)
            .collect()
            .await;
        let left: BTreeSet<_> = outcomes.into_iter().flatten().collect();
        if left != earlier {
            catalog.set_earlier_csv_queries(build, left.clone()).await?;
        }
        left.is_empty().then_some(()).ok_or_else(|| ErrorKind::Io.with("some views' files are out of reach"))
    }

    async fn keep_csv_reading(&self, name: &TableRef, view: &View, build: CsvBuild) -> Result<()> {
        let query = with_format_3_readings(build, view, &self.session()?.catalog).await?;
        if query == view.query {
            return Ok(());
        }
        tracing::info!(view = %name, "a view is given options or columns, to read its files as before");
        let keys_in = |query| -> Result<Vec<_>> {
            Ok(crossdock_sql::calls_of_files(query)?.iter().map(|(call, _)| key_of(call, &[])).collect())
        };
        let (old_keys, new_keys) = (keys_in(&view.query)?, keys_in(&query)?);
        let mut upgraded = View { query, ..view.clone() };
        let sources = &mut upgraded.environment.sources;
        sources.retain(|key, _| !old_keys.contains(key));
        for (old, new) in old_keys.iter().zip(new_keys) {
            sources.extend(view.environment.sources.get(old).map(|source| (new, source.clone())));
        }
        self.save(&[Resolved { name, pending: view, upgraded }]).await
    }
}
