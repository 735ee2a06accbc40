//! Judges the copies of a file. One copy replaces another, or makes it needless, only on the proofs that are here.

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::endings::{ends_of, ends_properly};
use crossdock_storage::{Fingerprint, Storage, Upload, may_be_reused};
use crossdock_table_format::limits::LARGEST_METADATA_BYTES;
use crossdock_table_format::{checksum, outline};

const READ_BYTES: u64 = 4 << 20;

/// From the worst to the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Soundness {
    Missing,
    /// Its store does not serve it: it fails that store's checksums, or the disk cannot read it.
    Refused,
    /// Its store serves all of it, but nothing inside proves it whole. No file of another tool does better.
    Served,
    /// It passes the checksums that we wrote inside it.
    Whole,
}

/// One store's copy of a file, which has been read to its end.
pub(crate) struct Examined<'a> {
    store: Storage,
    path: &'a str,
    bytes: u64,
    fingerprint: Option<Fingerprint>,
    pub soundness: Soundness,
}

impl<'a> Examined<'a> {
    pub async fn read(storage: &Storage, position: usize, path: &'a str) -> Result<Self> {
        let store = storage.store(position);
        let Some(file) = store.find(path).await? else {
            return Ok(Self { store, path, bytes: 0, fingerprint: None, soundness: Soundness::Missing });
        };
        let fingerprint = store.fingerprint(path).await?;
        let soundness = if unless_unsound(Box::pin(verify(&store, path, file.bytes, None)).await)?.is_some() {
            Soundness::Whole
        } else if unless_unsound(Box::pin(read_through(&store, path, file.bytes)).await)?.is_some() {
            Soundness::Served
        } else {
            Soundness::Refused
        };
        Ok(Self { store, path, bytes: file.bytes, fingerprint, soundness })
    }

    /// Whether the two are known to be copies of one file, and not two files that have had one name.
    pub fn is_same_file(&self, other: &Self) -> bool {
        !may_be_reused(self.path) || self.was_written_like(other)
    }

    fn was_written_like(&self, other: &Self) -> bool {
        self.fingerprint.is_some() && self.fingerprint == other.fingerprint
    }

    /// Whether both are proved right.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let worse = self.soundness.min(other.soundness);
        worse == Soundness::Whole || worse == Soundness::Served && self.was_written_like(other)
    }

    /// Whether nothing is lost if `other` is deleted and this one stays.
    pub fn is_as_sound_as(&self, other: &Self) -> bool {
        self.soundness >= other.soundness.max(Soundness::Served)
    }

    /// Whether this copy is proved right, and `other` wrong.
    pub async fn may_replace(&self, other: &Self) -> Result<bool> {
        Ok(match (self.soundness, other.soundness) {
            (Soundness::Missing | Soundness::Refused, _) | (_, Soundness::Whole) => false,
            (Soundness::Whole, _) => true,
            (Soundness::Served, Soundness::Missing) => self.fingerprint.is_some(),
            (Soundness::Served, Soundness::Refused) => {
                let has_no_inode = other.bytes == 0 && other.fingerprint.is_none();
                self.was_written_like(other) || has_no_inode && self.fingerprint.is_some()
            }
            // The other was cut short, so every byte of it is written again.
            (Soundness::Served, Soundness::Served) if other.bytes < self.bytes => {
                self.store.begins_like(&other.store, self.path, other.bytes).await?
                    && !other.ends_better_than(self).await?
            }
            // The other was lengthened.
            (Soundness::Served, Soundness::Served) => {
                other.bytes > self.bytes
                    && self.ends_better_than(other).await?
                    && self.store.begins_like(&other.store, self.path, self.bytes).await?
            }
        })
    }

    /// Whether this copy is as it arrived, and `other` differs and has only late checksums. If both stores are current,
    /// they were given the same file, and this proves `other` wrong.
    pub fn overrules(&self, other: &Self) -> bool {
        let fingerprints = self.fingerprint.as_ref().zip(other.fingerprint.as_ref());
        self.is_as_sound_as(other)
            && self.bytes == other.bytes
            && fingerprints.is_some_and(|(own, theirs)| !own.is_late && theirs.is_late && own != theirs)
    }

    /// Whether this copy has only late checksums, and `other` differs from it as by damage to either.
    pub fn is_contradicted_by(&self, other: &Self) -> bool {
        let fingerprints = self.fingerprint.as_ref().zip(other.fingerprint.as_ref());
        self.soundness == Soundness::Served
            && other.soundness == Soundness::Served
            && self.bytes == other.bytes
            && fingerprints.is_some_and(|(own, theirs)| own.is_late && own != theirs)
    }

    async fn ends_better_than(&self, other: &Self) -> Result<bool> {
        Ok(Box::pin(self.ends_properly()).await? == Some(true)
            && Box::pin(other.ends_properly()).await? == Some(false))
    }

    async fn ends_properly(&self) -> Result<Option<bool>> {
        if self.bytes == 0 {
            return Ok(None);
        }
        let [start, end] = ends_of(self.bytes).map(|range| self.store.get_range(self.path, range));
        Ok(ends_properly(&start.await?, &end.await?))
    }

    /// Writes the copy to `output`, and checks it again on the way.
    pub async fn send_to(&self, output: &mut Upload) -> Result<()> {
        match self.soundness {
            Soundness::Whole => verify(&self.store, self.path, self.bytes, Some(output)).await,
            _ => self.store.send_to(self.path, self.bytes, output).await,
        }
    }
}

/// A further copy of either would look as if it had arrived so, and would then overrule the other.
pub(crate) fn copies_differ(path: &str) -> Error {
    ErrorKind::Corrupt.with(format!("the two copies of {path} differ, and nothing shows which is sound"))
}

/// Whether the stores at two positions say that they were given the same bytes for `path`.
pub(crate) async fn were_written_alike(
    storage: &Storage,
    one: usize,
    other: usize,
    path: &str,
) -> Result<bool> {
    let fingerprint = storage.store(one).fingerprint(path).await?;
    Ok(fingerprint.is_some() && fingerprint == storage.store(other).fingerprint(path).await?)
}

/// Whether a read from one store failed because its copy is missing, damaged or unreadable.
pub(crate) fn is_unsound(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Io)
}

pub(crate) fn unless_unsound<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if is_unsound(&error) => Ok(None),
        read => read.map(Some),
    }
}

async fn read_through(store: &Storage, path: &str, bytes: u64) -> Result<()> {
    for start in (0..bytes).step_by(READ_BYTES as usize) {
        store.get_range(path, start..bytes.min(start + READ_BYTES)).await?;
    }
    Ok(())
}

/// Fails with `Corrupt` unless the store's copy is [`Soundness::Whole`]. The bytes that were checked go to `output`.
async fn verify(store: &Storage, path: &str, file_bytes: u64, output: Option<&mut Upload>) -> Result<()> {
    if path.ends_with(".parquet") {
        return crossdock_datafile::verify_whole(store, path, output).await;
    }
    let unproved = || ErrorKind::Corrupt.with(format!("{path} fails its checksum, or has none"));
    if file_bytes > LARGEST_METADATA_BYTES {
        return Err(unproved());
    }
    let bytes = store.get_decoded(path, LARGEST_METADATA_BYTES, |bytes| async { Ok(bytes) }).await?;
    if !checksum::proves_whole(bytes.clone()) && outline::decode(&bytes).is_none() {
        return Err(unproved());
    }
    let Some(output) = output else { return Ok(()) };
    output.write(bytes).await
}
