//! Finds the conditions that statistics prove true of every row of a split.

use std::collections::{HashMap, HashSet};

use crossdock_datafile::prune::Outcomes;
use crossdock_plan::{Expression, FileFormat, FileSplit, Scan};
use crossdock_protocol::Result;
use futures::{StreamExt, TryStreamExt, stream};

use crate::table::{CONCURRENT_FOOTERS, MAX_FOOTERS, Table};

impl Table {
    /// For each of `splits`, says which of the `conditions` are proven. They are over the columns of `scan`.
    pub async fn proven_conditions(
        &self,
        scan: &Scan,
        conditions: &[&Expression],
        splits: &[FileSplit],
    ) -> Result<Vec<Vec<bool>>> {
        if conditions.is_empty() {
            return Ok(vec![Vec::new(); splits.len()]);
        }
        let files: Vec<_> = splits
            .chunk_by(|left, right| (&left.file, &left.constants) == (&right.file, &right.constants))
            .collect();
        if files.len() > MAX_FOOTERS || self.version.format != FileFormat::Parquet {
            return self.proven_by_manifests(scan, conditions, splits).await;
        }
        let proofs: Vec<_> =
            files.iter().map(|splits| self.proven_by_footer(scan, conditions, splits)).collect();
        stream::iter(proofs).buffered(CONCURRENT_FOOTERS).try_concat().await
    }

    /// All the `splits` are of one file.
    async fn proven_by_footer(
        &self,
        scan: &Scan,
        conditions: &[&Expression],
        splits: &[FileSplit],
    ) -> Result<Vec<Vec<bool>>> {
        let footer = self.files.reader.footer(&splits[0].file).await?;
        let starts: Vec<_> =
            (0..footer.group_rows().len()).map(|group| footer.split(group).range.start).collect();
        let compared: HashSet<_> = conditions.iter().flat_map(|condition| condition.columns()).collect();
        let bounds_of = |column: usize| (column, footer.bounds(&splits[0].in_file(&scan.columns[column])));
        let bounds: HashMap<_, _> = compared.into_iter().map(bounds_of).collect();
        let judge = |&condition| {
            Outcomes::of_filter(Some(condition), starts.len(), &|column| bounds[&column].clone())
        };
        let outcomes: Vec<_> = conditions.iter().map(judge).collect();
        let of_split = |split: &FileSplit| {
            let groups = || (0..starts.len()).filter(|&group| split.range.contains(&starts[group]));
            let is_proven = |outcomes: &Outcomes| groups().all(|group| outcomes.is_always_true(group));
            outcomes.iter().map(is_proven).collect()
        };
        Ok(splits.iter().map(of_split).collect())
    }

    async fn proven_by_manifests(
        &self,
        scan: &Scan,
        conditions: &[&Expression],
        splits: &[FileSplit],
    ) -> Result<Vec<Vec<bool>>> {
        let mut proofs = vec![Vec::new(); splits.len()];
        for &condition in conditions {
            let files =
                self.data_files(Some(&Scan { filter: Some(condition.clone()), ..scan.clone() })).await?;
            let matching: HashSet<_> =
                files.iter().filter(|file| file.matches_wholly).map(|file| &file.url).collect();
            for (proven, split) in proofs.iter_mut().zip(splits) {
                proven.push(matching.contains(&split.file.url));
            }
        }
        Ok(proofs)
    }
}
