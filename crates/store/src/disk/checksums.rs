//! The checksums that a store keeps of each table file, whoever wrote it.
//!
//! They lie in an extended attribute of the file. So one rename publishes both, one sync saves both, and the file's bytes
//! stay as they were given. The attribute is the file's length, a checksum of each block, and a checksum of those.
//! ext4 has 4 KiB for all attributes of a file, so the blocks grow with the file.

use std::fs::File;
use std::io;
use std::path::Path;

use crossdock_storage::Fingerprint;
use rustix::fs::XattrFlags;
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

const ATTRIBUTE: &str = "user.crossdock.checksums";
const LEAST_BLOCK_BYTES: u64 = 16 << 10;
const MAX_BLOCKS: u64 = 768;
const MAX_ATTRIBUTE_BYTES: usize = 4096;
/// Is set in the stored length of checksums that were not taken as the file arrived, until another copy confirms them.
const LATE: u64 = 1 << 63;
#[cfg(target_os = "linux")]
const NO_SUCH_ATTRIBUTE: Errno = Errno::NODATA;
#[cfg(not(target_os = "linux"))]
const NO_SUCH_ATTRIBUTE: Errno = Errno::NOATTR;

pub(super) struct Checksums {
    pub file_bytes: u64,
    pub is_late: bool,
    blocks: Vec<[u8; 4]>,
}

impl Checksums {
    pub fn of_file(file: &File) -> io::Result<Option<Self>> {
        Self::load(|buffer| rustix::fs::fgetxattr(file, ATTRIBUTE, buffer))
    }

    pub fn at(path: &Path) -> io::Result<Option<Self>> {
        Self::load(|buffer| rustix::fs::getxattr(path, ATTRIBUTE, buffer))
    }

    pub fn are_supported_at(path: &Path) -> bool {
        rustix::fs::getxattr(path, ATTRIBUTE, &mut [0u8; 0]) != Err(Errno::NOTSUP)
    }

    /// A damaged attribute counts as none, since it says nothing against the file.
    fn load(read: impl FnOnce(&mut [u8]) -> rustix::io::Result<usize>) -> io::Result<Option<Self>> {
        let mut buffer = [0; MAX_ATTRIBUTE_BYTES];
        match read(&mut buffer) {
            Ok(length) => Ok(Self::decode(&buffer[..length])),
            Err(NO_SUCH_ATTRIBUTE | Errno::NOTSUP) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns `false` if the file system has no extended attributes.
    pub fn attach_to(&self, file: &File) -> io::Result<bool> {
        match rustix::fs::fsetxattr(file, ATTRIBUTE, &self.encode(self.is_late), XattrFlags::empty()) {
            Err(Errno::NOTSUP) => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        }
    }

    pub fn block_bytes(&self) -> u64 {
        self.file_bytes.div_ceil(MAX_BLOCKS).max(1).next_multiple_of(LEAST_BLOCK_BYTES)
    }

    /// Whether `bytes`, which are whole blocks from the offset `start` on, are as they were written.
    pub fn accept(&self, start: u64, bytes: &[u8]) -> bool {
        let expected = &self.blocks[(start / self.block_bytes()) as usize..];
        bytes.chunks(self.block_bytes() as usize).zip(expected).all(|(block, sum)| checksum_of(block) == *sum)
    }

    /// The same on every store that was given the same bytes.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint { hash: format!("{:016x}", xxh3_64(&self.encode(false))), is_late: self.is_late }
    }

    fn encode(&self, is_late: bool) -> Vec<u8> {
        let length = self.file_bytes | if is_late { LATE } else { 0 };
        let mut bytes = [&length.to_le_bytes(), self.blocks.as_flattened()].concat();
        bytes.extend(checksum_of(&bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, _) = bytes.split_last_chunk().filter(|(body, sum)| checksum_of(body) == **sum)?;
        let (length, blocks) = body.split_first_chunk()?;
        let length = u64::from_le_bytes(*length);
        let found = Self {
            file_bytes: length & !LATE,
            is_late: length & LATE != 0,
            blocks: blocks.as_chunks().0.to_vec(),
        };
        (found.blocks.len() as u64 == found.file_bytes.div_ceil(found.block_bytes())).then_some(found)
    }
}

/// Computes [`Checksums`] from a file's bytes, in pieces of any size.
pub(super) struct Builder {
    checksums: Checksums,
    block: crc32fast::Hasher,
    bytes_in_block: usize,
}

impl Builder {
    pub fn new(file_bytes: u64) -> Self {
        let checksums = Checksums { file_bytes, is_late: false, blocks: Vec::new() };
        Self { checksums, block: crc32fast::Hasher::new(), bytes_in_block: 0 }
    }

    pub fn add(&mut self, mut bytes: &[u8]) {
        let block_bytes = self.checksums.block_bytes() as usize;
        while !bytes.is_empty() {
            let (taken, rest) = bytes.split_at(bytes.len().min(block_bytes - self.bytes_in_block));
            self.block.update(taken);
            self.bytes_in_block += taken.len();
            if self.bytes_in_block == block_bytes {
                self.end_block();
            }
            bytes = rest;
        }
    }

    pub fn finish(mut self) -> Checksums {
        if self.bytes_in_block > 0 {
            self.end_block();
        }
        self.checksums
    }

    fn end_block(&mut self) {
        self.checksums.blocks.push(std::mem::take(&mut self.block).finalize().to_le_bytes());
        self.bytes_in_block = 0;
    }
}

fn checksum_of(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}
