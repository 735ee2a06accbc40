//! The unit of work that a worker is given: a fragment of a plan, its inputs and its output.
//!
//! What a stage's tasks share travels once, as a [`StagePlan`]. Each task adds a [`Portion`] to it.

use std::collections::BTreeMap;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Input, Result, Selection, StageId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{FileSplit, Relation, Side, SortKey, SourceId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub fragment: Relation,
    /// One for each `Scan` and `Exchange` in the fragment.
    pub sources: BTreeMap<SourceId, Source>,
    pub output: Partitioning,
}

/// A task with only the sources that all of its stage's tasks read whole.
#[derive(Serialize, Deserialize)]
pub struct StagePlan(pub Task);

/// What one task adds to its stage's plan.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Portion {
    pub sources: BTreeMap<SourceId, Source>,
    /// The task's part of each series. In the plan, an `Exchange` stands in for it.
    pub series: BTreeMap<SourceId, Relation>,
    /// A join that has one of these exchanges as an input builds its table on that side.
    pub build_sides: Vec<SourceId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Files(#[serde(with = "sharing_lists")] Vec<FileSplit>),
    Output { selection: Selection, subdivision: Option<Subdivision> },
}

/// One of `count` parts of some partitions, by a second hash of the `columns` that they were partitioned by.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subdivision {
    pub columns: Vec<usize>,
    pub number: u32,
    pub count: u32,
}

/// How an attempt divides its output into extents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioning {
    /// One extent for each segment, keeping the rows' order.
    Whole,
    /// Exactly `count` extents in each segment. Equal keys meet in the same one.
    Hash { columns: Vec<usize>, count: u32 },
    /// Like `Whole`, and the manifest reports the encoded sort keys of at least `size` rows drawn at random.
    Sampled { keys: Vec<SortKey>, size: u32 },
    /// A row's partition is the number of `bounds` that are not greater than its encoded sort key. They ascend.
    Range { keys: Vec<SortKey>, bounds: Vec<Bytes> },
    /// A row's partition is its Iceberg bucket, so that it meets the files of a bucketed table. Nulls go to bucket 0.
    Bucket { column: usize, count: u32 },
}

impl Partitioning {
    /// `None` if the output is not partitioned.
    pub fn partitions(&self) -> Option<u32> {
        match self {
            Self::Whole | Self::Sampled { .. } => None,
            Self::Hash { count, .. } | Self::Bucket { count, .. } => Some(*count),
            Self::Range { bounds, .. } => Some(bounds.len() as u32 + 1),
        }
    }
}

impl Source {
    /// About how many rows this reads from table files.
    pub fn file_rows(&self) -> u64 {
        match self {
            Self::Files(splits) => splits.iter().map(|split| split.rows).fold(0, u64::saturating_add),
            Self::Output { .. } => 0,
        }
    }

    /// A digest of exactly which rows this gives an attempt at `stage` that has these `inputs`.
    pub fn fingerprint(&self, stage: StageId, inputs: &[Input]) -> Option<u128> {
        // A selection may give other rows once one of its tasks has been computed again.
        let versions: Vec<_> = inputs.iter().map(|input| input.version).collect();
        postcard::to_stdvec(&(stage, versions, self)).ok().map(|bytes| xxh3_128(&bytes))
    }
}

impl StagePlan {
    pub fn encode(&self) -> Result<Bytes> {
        encode(self)
    }

    pub fn with(self, portion: Portion) -> Task {
        let Self(mut task) = self;
        portion.specialise(&mut task.fragment);
        task.sources.extend(portion.sources);
        task
    }
}

impl Portion {
    pub fn encode(&self) -> Result<Bytes> {
        encode(self)
    }

    fn specialise(&self, relation: &mut Relation) {
        match relation {
            Relation::Exchange { source, .. } => {
                if let Some(series) = self.series.get(source) {
                    *relation = series.clone();
                }
            }
            Relation::Join(join) => {
                let is_built = |side: &Side| matches!(join.side(*side), Relation::Exchange { source, .. } if self.build_sides.contains(source));
                join.build = [Side::Left, Side::Right].into_iter().find(is_built).unwrap_or(join.build);
            }
            _ => {}
        }
        relation.inputs_mut().into_iter().for_each(|input| self.specialise(input));
    }
}

impl Task {
    pub fn decode(plan: &[u8], portion: &[u8]) -> Result<Self> {
        Ok(decode::<StagePlan>(plan)?.with(decode(portion)?))
    }
}

/// Encodes each list of equality delete files once, however many splits have it.
mod sharing_lists {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::{DeleteFile, EqualityFiles, FileSplit};

    pub fn serialize<S: Serializer>(splits: &[FileSplit], serializer: S) -> Result<S::Ok, S::Error> {
        let mut lists = BTreeMap::new();
        for delete in splits.iter().flat_map(|split| &*split.deletes) {
            if let DeleteFile::Equality(deletes) = delete {
                lists.insert(deletes.digest, deletes.list());
            }
        }
        (lists, splits).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<FileSplit>, D::Error> {
        let (lists, mut splits): (BTreeMap<u128, Arc<EqualityFiles>>, Vec<FileSplit>) =
            Deserialize::deserialize(deserializer)?;
        for delete in splits.iter_mut().flat_map(|split| Arc::make_mut(&mut split.deletes)) {
            if let DeleteFile::Equality(deletes) = delete {
                let list =
                    lists.get(&deletes.digest).ok_or_else(|| D::Error::custom("delete files are missing"))?;
                deletes.list = Some(list.clone());
            }
        }
        Ok(splits)
    }
}

fn encode(part: &impl Serialize) -> Result<Bytes> {
    let bytes = postcard::to_stdvec(part);
    bytes.map(Bytes::from).map_err(|error| ErrorKind::Internal.with(format!("cannot encode a task: {error}")))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| ErrorKind::Protocol.with(format!("cannot decode a task: {error}")))
}
