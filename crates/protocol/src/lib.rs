//! The vocabulary that nodes share: typed ids, typed errors, manifests and control messages.
//!
//! This crate is plain data. It does no I/O and knows nothing about plans or how they run.

mod checkpoint;
mod error;
mod exchange;
mod file_tag;
mod files;
#[cfg(feature = "columnar")]
mod foreign_errors;
mod ids;
mod manifest;
pub mod messages;
mod profile;
mod secret;
mod size;
mod weight;

pub use checkpoint::Checkpoint;
pub use error::{Error, ErrorKind, Result};
pub use exchange::{
    CopyOrder, CopyTarget, Holder, Holding, HomeChanges, Input, Layout, Near, Producers, Relay, ResultPart,
    Selection, Winner, WinnerSet,
};
pub use file_tag::{Deletion, FileTag};
pub use files::{Access, FileId, FileVersion, Grant, KeyVersion};
pub use ids::{AttemptId, ClusterId, Epoch, QueryId, SegmentId, StageId, TaskId, Timeline, UserId, WorkerId};
pub use manifest::{Fingerprint, Location, Manifest, Stray};
pub use profile::{OperatorUsage, Profile};
pub use secret::Secret;
pub use size::describe_bytes;
pub use weight::Weight;

/// An empty file of this name marks a folder as a node's or a local cluster's. No query may reach below it.
pub const FOLDER_MARK: &str = ".crossdock";
