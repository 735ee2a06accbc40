//! Tells a running coordinator of format 2 that it has been replaced.
//!
//! It refuses the calls of another build, and takes a root of a later format for a passing error. So it would keep its
//! workers for ever, unless its term is first ended in its own format.

use crossdock_commit::Head;
use crossdock_protocol::Result;
use crossdock_storage::{Storage, Version};
use crossdock_table_format::checksum;
use serde::Deserialize;
use serde_json::{Value, json};
use uuid::Uuid;

use crate::root_driver::root_store::PATHS;

/// A root of format 2, as the first store holds it.
pub struct EarlierRoot {
    document: Value,
    head: Head,
    version: Version,
}

impl EarlierRoot {
    /// Returns `None` for any other root. The takeover deals with one that is missing or damaged.
    pub async fn read(storage: &Storage) -> Result<Option<Self>> {
        let found = storage.store(0).get_versioned(PATHS[0]).await?;
        Ok(found.and_then(|(bytes, version)| {
            let document: Value = serde_json::from_slice(&checksum::verify(PATHS[0], bytes).ok()?).ok()?;
            let head = Head::deserialize(&document).ok()?;
            (document["format"] == 2).then_some(Self { document, head, version })
        }))
    }

    /// Where its writer listens for workers.
    pub fn address(&self) -> Option<&str> {
        self.head.addresses.last().map(String::as_str)
    }

    /// Fails with `Conflict` if the root has changed since it was read.
    pub async fn end_term(mut self, storage: &Storage) -> Result<()> {
        let next = json!(self.head.succeeded_by(Uuid::new_v4()));
        for member in ["epoch", "revision", "coordinator", "lineage"] {
            self.document[member] = next[member].clone();
        }
        if let Some(members) = self.document.as_object_mut() {
            members.remove("crossdock-crc32");
        }
        let bytes = checksum::add(self.document.to_string().as_bytes());
        storage.store(0).put_if_unchanged(PATHS[0], bytes, &self.version).await.map(drop)
    }
}
