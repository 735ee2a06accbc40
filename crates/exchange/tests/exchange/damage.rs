//! Traps 5 and 6: spool data that is missing, short, repeated or another attempt's is an error,
//! never fewer or other rows. The files are harmed on the disk of a real store.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use crossdock_exchange::spool;
use crossdock_plan::Partitioning;
use crossdock_protocol::{ErrorKind, Extent, Manifest, Piece};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use crossdock_store::TestStore;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{ROOMY, attempt, batch, read_like, write};

struct Spooled {
    store: TestStore,
    storage: Storage,
    rows: RecordBatch,
    /// Of two attempts that wrote the same rows, as one segment each.
    manifests: [Manifest; 2],
}

impl Spooled {
    fn new() -> Self {
        let resources = Resources::standalone(ROOMY);
        let store = resources.wait(async { Ok(TestStore::start().await) }).unwrap();
        let mut random = SmallRng::seed_from_u64(1);
        let rows = batch(vec![Arc::new(Int64Array::from_iter_values((0..40_000).map(|_| random.random())))]);
        let storage = store.storage();
        let manifests =
            [0, 1].map(|number| write(attempt(number), &rows, &Partitioning::Whole, &storage, &resources));
        let spooled = Self { store, storage, rows, manifests };
        assert!(read_like(&spooled.rows, [spooled.piece()], &spooled.storage).unwrap() == spooled.rows);
        spooled
    }

    fn file(&self, attempt: usize) -> PathBuf {
        self.store.folder().join("objects").join(spool::segment_path(self.manifests[attempt].segments[0].id))
    }

    fn piece(&self) -> Piece {
        self.manifests[0].pieces().next().unwrap()
    }

    #[track_caller]
    fn assert_corrupt(&self, piece: Piece) {
        let error = read_like(&self.rows, [piece], &self.storage).map(|rows| rows.num_rows()).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corrupt, "{error}");
    }
}

fn blocks(mut segment: &[u8]) -> Vec<&[u8]> {
    let mut blocks = Vec::new();
    while let Some(length) = segment.get(8..12) {
        blocks.push(segment.split_off(..u32::from_le_bytes(length.try_into().unwrap()) as usize).unwrap());
    }
    blocks
}

#[test]
fn a_segment_that_is_missing_or_cut_short_is_an_error() {
    let spooled = Spooled::new();
    let sound = fs::read(spooled.file(0)).unwrap();
    let between_blocks = sound.len() - blocks(&sound).last().unwrap().len();
    for length in [sound.len() - 1, between_blocks, 5, 0] {
        fs::write(spooled.file(0), &sound[..length]).unwrap();
        spooled.assert_corrupt(spooled.piece());
    }
    fs::remove_file(spooled.file(0)).unwrap();
    spooled.assert_corrupt(spooled.piece());
}

#[test]
fn sound_blocks_in_the_wrong_place_are_an_error() {
    let spooled = Spooled::new();
    let sound = fs::read(spooled.file(0)).unwrap();
    let blocks = blocks(&sound);
    assert!(blocks.len() > 3);
    let swapped = [&[blocks[1], blocks[0]], &blocks[2..]].concat().concat();
    let repeated = [&blocks[..1], &blocks[..]].concat().concat();
    let other_attempts = fs::read(spooled.file(1)).unwrap();
    let zeros_after_a_power_cut = [blocks[0], &vec![0; sound.len()]].concat();
    for bytes in [swapped, repeated, other_attempts, zeros_after_a_power_cut] {
        fs::write(spooled.file(0), bytes).unwrap();
        spooled.assert_corrupt(spooled.piece());
    }
}

#[test]
fn a_changed_byte_anywhere_is_an_error() {
    let spooled = Spooled::new();
    let sound = fs::read(spooled.file(0)).unwrap();
    for position in (0..32).chain((32..sound.len()).step_by(9973)).chain([sound.len() - 1]) {
        let mut bytes = sound.clone();
        bytes[position] ^= 0x10;
        fs::write(spooled.file(0), bytes).unwrap();
        spooled.assert_corrupt(spooled.piece());
    }
}

#[test]
fn a_piece_must_hold_exactly_what_it_claims() {
    let spooled = Spooled::new();
    let Extent { bytes, rows } = spooled.piece().size;
    let sound = fs::read(spooled.file(0)).unwrap();
    let last_block = blocks(&sound).last().unwrap().len() as u32;
    for (bytes, rows) in [
        (bytes, rows + 1),
        (bytes, rows - 1),
        (bytes, 0),
        (bytes - 1, rows),
        (bytes - last_block, rows),
        (0, rows),
    ] {
        spooled.assert_corrupt(Piece { size: Extent { bytes, rows }, ..spooled.piece() });
    }
    for length in [0, sound.len() - last_block as usize] {
        spooled.assert_corrupt(Piece { inline: Some(sound[..length].to_vec().into()), ..spooled.piece() });
    }
}
