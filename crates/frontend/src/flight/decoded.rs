//! What the Arrow messages of an upload will take once they are decoded, read from their headers beforehand.
//!
//! A compressed buffer states its size, and may be thousands of times larger than it is sent.

use std::collections::HashMap;

use arrow_flight::FlightData;
use arrow_ipc::{Buffer, RecordBatch, root_as_message};

/// More than any allowance, and little enough to add up safely.
const MOST_BYTES: usize = 1 << 48;

/// For one stream of messages.
#[derive(Default)]
pub(super) struct DecodedSizes {
    /// By their ids. The decoder keeps each until it is replaced.
    dictionaries: HashMap<i64, usize>,
}

impl DecodedSizes {
    /// What the decoder will hold once it has decoded `message`. One that is malformed is left for it to refuse.
    pub fn held_with(&mut self, message: &FlightData) -> usize {
        let header = root_as_message(&message.data_header).ok();
        let dictionary = header.and_then(|header| header.header_as_dictionary_batch());
        let batch =
            dictionary.map_or_else(|| header?.header_as_record_batch(), |dictionary| dictionary.data());
        let bytes =
            batch.map_or(0, |batch| decoded_bytes(batch, &message.data_body)).max(message.data_body.len());
        let earlier: usize = self.dictionaries.values().sum();
        let Some(dictionary) = dictionary else { return earlier + bytes };
        let kept = self.dictionaries.entry(dictionary.id()).or_default();
        // A delta is joined to what came before, which copies both.
        *kept = if dictionary.isDelta() { *kept + bytes } else { bytes };
        earlier + bytes + if dictionary.isDelta() { *kept } else { 0 }
    }
}

/// Buffers may overlap in the body, and each may be copied.
fn decoded_bytes(batch: RecordBatch, body: &[u8]) -> usize {
    let stated = |buffer: &Buffer| {
        let size = body.get(usize::try_from(buffer.offset()).ok()?..)?.first_chunk()?;
        Some(i64::from_le_bytes(*size)).filter(|_| batch.compression().is_some() && buffer.length() > 0)
    };
    let bytes = |buffer: &Buffer| stated(buffer).unwrap_or(0).max(buffer.length()).max(0) as usize;
    batch.buffers().into_iter().flatten().map(bytes).fold(0, usize::saturating_add).min(MOST_BYTES)
}
