//! Divides one amount of memory among the catalog's caches.

/// The caches take no more than this on any machine.
const MOST_BYTES: usize = 1536 << 20;

/// The limit of each cache, in bytes.
#[derive(Clone, Copy)]
pub struct CacheSizes {
    /// The files of Delta Lake's tables take their room from this.
    pub manifests: usize,
    pub(crate) measurements: usize,
    pub(crate) partition_summaries: usize,
    pub versions: usize,
    /// For the live files, and again for the expired ones.
    pub file_sets: usize,
    pub(crate) recent_files: usize,
    pub(crate) parsed_metadata: usize,
    /// Planning fills only the reader's footers and tails, which get five sixteenths of this.
    pub reader: usize,
}

impl CacheSizes {
    /// The caches together take at most `bytes`.
    pub fn within(bytes: usize) -> Self {
        let part = bytes.min(MOST_BYTES) / 96;
        Self {
            manifests: 48 * part,
            partition_summaries: 2 * part,
            measurements: 16 * part,
            versions: 8 * part,
            file_sets: 4 * part,
            recent_files: 2 * part,
            parsed_metadata: part,
            reader: 32 * part,
        }
    }
}

impl Default for CacheSizes {
    fn default() -> Self {
        Self::within(MOST_BYTES)
    }
}
