//! Traps 5 and 6: spool data that is missing, short, repeated or another attempt's is an error,
//! never fewer or other rows. The files are harmed on the disk of a real store.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use crossdock_exchange::{Source, spool};
use crossdock_plan::Partitioning;
use crossdock_protocol::{ErrorKind, Input, Layout, Location, Producers, Selection, Winner};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use crossdock_store::TestStore;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ROOMY, STAGE, Written, attempt, batch, log_of, read_like, write};

struct Spooled {
    store: TestStore,
    storage: Storage,
    rows: RecordBatch,
    /// Of two attempts that wrote the same rows, as one segment each.
    manifests: [Written; 2],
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
        assert!(read_like(&spooled.rows, spooled.source(), &spooled.storage).unwrap() == spooled.rows);
        spooled
    }

    fn file(&self, number: u32) -> PathBuf {
        self.store.folder().join("objects").join(spool::segment_path(attempt(number).segment(0)))
    }

    fn source(&self) -> Source {
        self.manifests[0].whole()
    }

    #[track_caller]
    fn assert_corrupt(&self, source: Source) {
        let error = read_like(&self.rows, source, &self.storage).map(|rows| rows.num_rows()).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Corrupt, "{error}");
    }
}

/// All of an object that precedes its blocks.
fn index(object: &[u8]) -> &[u8] {
    &object[..40 + u64::from_le_bytes(object[8..16].try_into().unwrap()) as usize]
}

fn blocks(object: &[u8]) -> Vec<&[u8]> {
    let mut segment = &object[index(object).len()..];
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
        spooled.assert_corrupt(spooled.source());
    }
    fs::remove_file(spooled.file(0)).unwrap();
    spooled.assert_corrupt(spooled.source());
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
    let other_blocks = self::blocks(&other_attempts).concat();
    let wrong_data = [swapped, repeated, other_blocks, zeros_after_a_power_cut];
    for bytes in wrong_data.map(|data| [index(&sound), &data].concat()).into_iter().chain([other_attempts]) {
        fs::write(spooled.file(0), bytes).unwrap();
        spooled.assert_corrupt(spooled.source());
    }
}

#[test]
fn a_changed_byte_anywhere_is_an_error() {
    let spooled = Spooled::new();
    let sound = fs::read(spooled.file(0)).unwrap();
    for position in (0..160).chain((160..sound.len()).step_by(9973)).chain([sound.len() - 1]) {
        let mut bytes = sound.clone();
        bytes[position] ^= 0x10;
        fs::write(spooled.file(0), bytes).unwrap();
        spooled.assert_corrupt(spooled.source());
    }
}

#[test]
fn a_block_must_hold_exactly_the_rows_that_it_claims() {
    let spooled = Spooled::new();
    let sound = fs::read(spooled.file(0)).unwrap();
    let start = index(&sound).len();
    let first = blocks(&sound)[0];
    let checksum = u64::from_le_bytes(first[..8].try_into().unwrap());
    let rows = u32::from_le_bytes(first[12..16].try_into().unwrap());
    for claimed_rows in [rows + 1, rows - 1, 0] {
        let mut bytes = sound.clone();
        bytes[start + 12..start + 16].copy_from_slice(&claimed_rows.to_le_bytes());
        fs::write(spooled.file(0), &bytes).unwrap();
        spooled.assert_corrupt(spooled.source());

        // A producer that had miscounted would write a checksum that fits its count.
        let fitting = checksum ^ xxh3_64(&first[8..]) ^ xxh3_64(&bytes[start + 8..start + first.len()]);
        bytes[start..start + 8].copy_from_slice(&fitting.to_le_bytes());
        fs::write(spooled.file(0), &bytes).unwrap();
        spooled.assert_corrupt(spooled.source());
    }
}

#[test]
fn an_output_must_hold_all_that_the_log_claims() {
    let spooled = Spooled::new();
    let stored = &spooled.manifests[0].location;
    let sound = fs::read(spooled.file(0)).unwrap();
    let between_blocks = sound.len() - blocks(&sound).last().unwrap().len();
    let inline = |length| Location {
        inline: Some(sound[..length].to_vec().into()),
        segments: 1,
        ..Location::default()
    };
    let claiming = |location| {
        Source::of_winners(STAGE, Layout::WHOLE, vec![Winner::new(attempt(0), location)], Vec::new())
    };
    assert!(
        read_like(&spooled.rows, claiming(inline(sound.len())), &spooled.storage).unwrap() == spooled.rows
    );
    for length in [0, index(&sound).len(), between_blocks, sound.len() - 1] {
        spooled.assert_corrupt(claiming(inline(length)));
    }
    spooled.assert_corrupt(claiming(Location { segments: 2, ..stored.clone() }));
    spooled.assert_corrupt(claiming(Location { is_stored: false, ..stored.clone() }));
}

#[test]
fn a_task_without_a_winner_is_never_an_empty_input() {
    let log = log_of(&[0, 2, 3].map(|task| Winner::new(STAGE.task(task).attempt(0), Location::default())));
    let select = |version, tasks, partitions| {
        let input = Input { stage: STAGE, version, tasks: 3, layout: Layout::WHOLE, holdings: Vec::new() };
        Source::new(
            &log,
            input,
            &Selection { stage: STAGE, partitions, producers: vec![Producers::whole(tasks)] },
        )
    };
    assert!(select(2, 2..3, 0..1).is_ok());
    for (version, tasks, partitions) in
        [(2, 0..3, 0..1), (1, 2..3, 0..1), (4, 0..1, 0..1), (3, 2..4, 0..1), (2, 0..1, 1..2)]
    {
        assert!(select(version, tasks, partitions).is_err());
    }
}
