//! Deletion vectors, as Iceberg's format version 3 keeps them in Puffin files.

use std::ops::Range;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use crossdock_plan::{Batches, Literal, TableColumn};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use crossdock_storage::{Storage, Upload};
use datafusion_common::ScalarValue;
use roaring::RoaringTreemap;
use serde_json::json;

use crate::WrittenFile;
use crate::write::UPLOAD_BYTES;

/// Comes after the length, at the start of a deletion vector.
const VECTOR_MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];
const PUFFIN_MAGIC: &[u8] = b"PFA1";

/// A vector is a length, the magic number, a Roaring bitmap and a CRC. The length and the CRC cover the two in the middle.
fn encode(positions: &RoaringTreemap) -> Vec<u8> {
    let mut body = VECTOR_MAGIC.to_vec();
    positions.serialize_into(&mut body).expect("a vector takes any bytes");
    [&(body.len() as u32).to_be_bytes()[..], &body, &crc32fast::hash(&body).to_be_bytes()].concat()
}

pub(super) fn decode(blob: &[u8]) -> Option<RoaringTreemap> {
    let (length, rest) = blob.split_first_chunk()?;
    let (body, checksum) = rest.split_last_chunk()?;
    if u32::from_be_bytes(*length) as usize != body.len()
        || u32::from_be_bytes(*checksum) != crc32fast::hash(body)
    {
        return None;
    }
    RoaringTreemap::deserialize_from(body.strip_prefix(&VECTOR_MAGIC)?).ok()
}

/// Writes one Puffin file at `url`, and describes each of its vectors. `rows` have a data file's URL and a position,
/// and those of one data file come together.
pub(crate) fn write(
    rows: Batches,
    url: &str,
    storage: &Storage,
    resources: &Resources,
) -> Result<Vec<WrittenFile>> {
    let (store, path) = storage.resolve(url)?;
    let mut puffin = Puffin { upload: store.upload(path)?, resources, length: 0, vectors: Vec::new() };
    puffin.append(PUFFIN_MAGIC.to_vec())?;
    let mut memory = resources.reservation("writing deletion vectors");
    let mut current: Option<(String, RoaringTreemap)> = None;
    for batch in rows {
        let batch = batch?;
        let urls = batch.column(0).as_string_view();
        let positions = batch.column(1).as_primitive::<Int64Type>().values();
        for run in arrow::compute::partition(&batch.columns()[..1])?.ranges() {
            let data_file = urls.value(run.start);
            if let Some((finished, deleted)) = current.take_if(|(other, _)| other != data_file) {
                puffin.add(finished, deleted)?;
            }
            let (_, deleted) = current.get_or_insert_with(|| (data_file.to_owned(), RoaringTreemap::new()));
            deleted.extend(positions[run].iter().map(|&position| position as u64));
            memory.resize(4 * deleted.serialized_size() + UPLOAD_BYTES.min(puffin.length as usize))?;
        }
    }
    let Some((data_file, deleted)) = current else { return Ok(Vec::new()) };
    puffin.add(data_file, deleted)?;
    puffin.finish(url)
}

struct Puffin<'a> {
    upload: Upload,
    resources: &'a Resources,
    length: u64,
    vectors: Vec<Vector>,
}

struct Vector {
    data_file: String,
    range: Range<u64>,
    rows: u64,
}

impl Puffin<'_> {
    fn append(&mut self, bytes: Vec<u8>) -> Result<Range<u64>> {
        let start = self.length;
        self.length += bytes.len() as u64;
        self.resources.wait(self.upload.write(bytes.into()))?;
        Ok(start..self.length)
    }

    fn add(&mut self, data_file: String, mut deleted: RoaringTreemap) -> Result<()> {
        deleted.optimize();
        let range = self.append(encode(&deleted))?;
        self.vectors.push(Vector { data_file, range, rows: deleted.len() });
        Ok(())
    }

    fn finish(mut self, url: &str) -> Result<Vec<WrittenFile>> {
        let blobs = self.vectors.iter().map(|Vector { data_file, range, rows }| {
            json!({
                "type": "deletion-vector-v1",
                "fields": [TableColumn::ROW_POSITION_ID],
                "snapshot-id": -1,
                "sequence-number": -1,
                "offset": range.start,
                "length": range.end - range.start,
                "properties": {"referenced-data-file": data_file, "cardinality": rows.to_string()},
            })
        });
        let payload = json!({"blobs": blobs.collect::<Vec<_>>()}).to_string();
        let payload_length = (payload.len() as u32).to_le_bytes();
        let no_flags = [0; 4];
        self.append([PUFFIN_MAGIC, payload.as_bytes(), &payload_length, &no_flags, PUFFIN_MAGIC].concat())?;
        let bytes = self.resources.wait(self.upload.finish())?;
        let described = self.vectors.into_iter().map(|Vector { data_file, range, rows }| WrittenFile {
            url: url.to_owned(),
            bytes,
            rows,
            partition: vec![Literal(ScalarValue::Utf8View(Some(data_file)))],
            vector: Some(range),
        });
        Ok(described.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deletion_vector_with_any_bit_flipped_or_any_end_cut_is_refused() {
        let positions = RoaringTreemap::from_iter([0, 7, 70_000, 5 << 32]);
        let blob = encode(&positions);
        assert_eq!(decode(&blob), Some(positions));
        for bit in 0..blob.len() * 8 {
            let mut flipped = blob.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&flipped), None);
            assert_eq!(decode(&blob[..bit / 8]), None);
        }
    }
}
