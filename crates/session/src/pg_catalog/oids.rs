//! The numbers by which the catalog's views name objects.

use std::collections::HashSet;

use xxhash_rust::xxh3::xxh3_64;

/// A tool looks an object up in one query and uses its number in the next, so numbers come from names.
#[derive(Default)]
pub(super) struct Oids(HashSet<u64>);

impl Oids {
    pub fn after(taken: impl Iterator<Item = u64>) -> Self {
        Self(taken.collect())
    }

    pub fn of(&mut self, name: &str) -> u64 {
        let mut hash = xxh3_64(name.as_bytes());
        loop {
            let oid = FIRST_OID + hash % (OID_LIMIT - FIRST_OID);
            if self.0.insert(oid) {
                return oid;
            }
            hash = hash.wrapping_add(1);
        }
    }
}

/// Those below are PostgreSQL's own.
pub(super) const FIRST_OID: u64 = 16_384;

pub(super) const OID_LIMIT: u64 = 1 << 31;
