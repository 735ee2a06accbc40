//! Proves that one copy of a Parquet file is whole, so that it may replace a damaged one.

use crossdock_protocol::{ErrorKind, FileId, Result};
use crossdock_storage::{Storage, Upload};

use crate::checksums::BlockChecksums;
use crate::fetch::tail_of;

/// A multiple of every size of block.
const READ_BYTES: u64 = 4 << 20;

/// Fails with `Corrupt` unless the file at `path` has checksums, and every byte passes them. Each byte goes to
/// `output` once it has passed.
pub async fn verify_whole(store: &Storage, path: &str, mut output: Option<&mut Upload>) -> Result<()> {
    let file_bytes = store.find(path).await?.map_or(0, |file| file.bytes);
    let tail = store.get_range(path, tail_of(&FileId::unique(store.url_of(path), file_bytes))).await?;
    if !BlockChecksums::are_in(&tail) {
        return Err(ErrorKind::Corrupt.with(format!("{path} is missing, or has no checksums")));
    }
    let checksums = BlockChecksums::decode(&tail, file_bytes)?;
    let covered_bytes = checksums.covered_bytes();
    for start in (0..covered_bytes).step_by(READ_BYTES as usize) {
        let range = start..covered_bytes.min(start + READ_BYTES);
        let blocks = checksums.verify(&range, store.get_range(path, range.clone()).await?)?;
        if let Some(output) = &mut output {
            output.write(blocks).await?;
        }
    }
    let Some(output) = output else { return Ok(()) };
    output.write(tail.slice(tail.len() - (file_bytes - covered_bytes) as usize..)).await
}
