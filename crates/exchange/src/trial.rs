//! Other ways to run the exchange, built only to be measured. They do not keep the promises, and are
//! off unless `CROSSDOCK_TRIAL` names them, joined by `+`, alike on every node:
//!
//! - `ipc`, `lz4`: blocks are Arrow IPC, plain or compressed (`block/trial.rs`). `large` gives them
//!   sixteen times the rows, since IPC costs more for each block;
//! - `early`: an attempt finishes without waiting for its last upload, and readers wait instead;
//! - `peer`: a producer keeps its segments in memory and serves them. The store is the fallback.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result, Secret, SegmentId};
use crossdock_storage::Storage;
use crossdock_storage::wire::{self, BulkRequest, Challenge, Verdict};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::spool;

const PEER_PORT: u16 = 9001;

/// Each segment's slices, with their offsets.
type Kept = HashMap<String, Arc<Vec<(u64, Bytes)>>>;
static KEPT: LazyLock<Mutex<Kept>> = LazyLock::new(Mutex::default);

pub fn is(name: &str) -> bool {
    static TRIAL: LazyLock<String> = LazyLock::new(|| std::env::var("CROSSDOCK_TRIAL").unwrap_or_default());
    TRIAL.contains(name)
}

fn host() -> u32 {
    static HOST: LazyLock<Ipv4Addr> = LazyLock::new(|| {
        let host = std::env::args().skip_while(|argument| argument != "--host").nth(1);
        host.and_then(|host| host.parse().ok()).expect("a node has an IPv4 address")
    });
    HOST.to_bits()
}

/// The producer's address rides in the segment's number, so that nothing else has to change.
pub fn segment_number(number: u32) -> u32 {
    if is("peer") { host() << 16 | number } else { number }
}

fn peer(low_bits: u32) -> Storage {
    static PEERS: LazyLock<Mutex<HashMap<u32, Storage>>> = LazyLock::new(Mutex::default);
    let url = format!("http://{}:{PEER_PORT}", Ipv4Addr::from_bits(host() & !0xffff | low_bits));
    let connect = || Storage::connect(&[url], &Secret::new("peers do not check")).expect("a valid address");
    PEERS.lock().expect("nobody panicked").entry(low_bits).or_insert_with(connect).clone()
}

/// Starts to serve a segment, and forgets those of other queries.
pub fn keep(id: SegmentId, blocks: &[Bytes], resources: &crossdock_resources::Resources) {
    static SERVER: OnceLock<()> = OnceLock::new();
    if !is("peer") {
        return;
    }
    SERVER.get_or_init(|| drop(resources.spawn(serve()).detach()));
    let place = |end: &mut u64, block: &Bytes| {
        Some((std::mem::replace(end, *end + block.len() as u64), block.clone()))
    };
    let slices = Arc::new(blocks.iter().scan(0, place).collect());
    let mut kept = KEPT.lock().expect("nobody panicked");
    kept.retain(|path, _| spool::parse(path) == Some(id.attempt.query()));
    kept.insert(spool::segment_path(id), slices);
}

fn kept_slices(path: &str, range: &Range<u64>) -> Option<Vec<Bytes>> {
    let segment = KEPT.lock().expect("nobody panicked").get(path)?.clone();
    let first = segment.partition_point(|(start, _)| *start <= range.start) - 1;
    let within = |(start, bytes): &(u64, Bytes)| {
        bytes
            .slice(range.start.saturating_sub(*start) as usize..bytes.len().min((range.end - start) as usize))
    };
    Some(segment[first..].iter().take_while(|(start, _)| *start < range.end).map(within).collect())
}

async fn serve() {
    let listener = TcpListener::bind((Ipv4Addr::from_bits(host()), PEER_PORT)).await.expect("a free port");
    while let Ok((socket, _)) = listener.accept().await {
        Handle::current().spawn(converse(socket));
    }
}

async fn converse(mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.read_exact(&mut [0; 8]).await?;
    socket.write_all(&wire::encode(&Challenge { identity: 0, nonce: [0; 16] })?).await?;
    socket.read_exact(&mut [0; 32]).await?;
    let verdict = Bytes::from(wire::encode(&Verdict::Ok(()))?);
    socket.write_all(&verdict).await?;
    loop {
        let mut message = wire::buffer_for(socket.read_u32_le().await?.to_le_bytes())?;
        socket.read_exact(&mut message).await?;
        let BulkRequest::Read(ranges) = wire::decode(&message)? else { return Ok(()) };
        let found: Option<Vec<_>> = ranges.iter().map(|(path, range)| kept_slices(path, range)).collect();
        let found = found.ok_or(io::ErrorKind::NotFound)?;
        let mut slices: Vec<_> =
            found.iter().flatten().chain([&verdict]).map(|bytes| IoSlice::new(bytes)).collect();
        let mut unsent = slices.as_mut_slice();
        while !unsent.is_empty() {
            let sent = socket.write_vectored(unsent).await?;
            IoSlice::advance_slices(&mut unsent, sent);
        }
    }
}

pub async fn get(storage: Storage, ranges: Vec<(String, Range<u64>)>) -> Result<Vec<Bytes>> {
    if !is("peer") {
        return get_from_store(&storage, &ranges).await;
    }
    let mut by_producer = HashMap::<u32, Vec<usize>>::new();
    for (position, (path, _)) in ranges.iter().enumerate() {
        let number: u32 = path.rsplit('.').next().and_then(|number| number.parse().ok()).expect("a segment");
        by_producer.entry(number >> 16).or_default().push(position);
    }
    let reads = by_producer.into_iter().map(async |(producer, positions)| {
        let own: Vec<_> = positions.iter().map(|&position| ranges[position].clone()).collect();
        let local = own.iter().map(|(path, range)| Some(Bytes::from(kept_slices(path, range)?.concat())));
        let found = match local.collect() {
            Some(found) => found,
            None => match tokio::time::timeout(Duration::from_secs(1), peer(producer).get_ranges(&own)).await
            {
                Ok(Ok(found)) => found,
                _ => get_from_store(&storage, &own).await?,
            },
        };
        Result::<_>::Ok(positions.into_iter().zip(found))
    });
    let reads: Vec<_> = reads.collect();
    let mut found: Vec<_> = futures::future::try_join_all(reads).await?.into_iter().flatten().collect();
    found.sort_by_key(|(position, _)| *position);
    Ok(found.into_iter().map(|(_, bytes)| bytes).collect())
}

async fn get_from_store(storage: &Storage, ranges: &[(String, Range<u64>)]) -> Result<Vec<Bytes>> {
    loop {
        match storage.get_ranges(ranges).await {
            // A failed read is answered at its full length, so the waiting is done with short ones.
            Err(error) if error.kind == ErrorKind::Corrupt && is("early") => {
                let starts: Vec<_> = ranges.iter().map(|(path, _)| (path.clone(), 0..1)).collect();
                while storage.get_ranges(&starts).await.is_err() {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
            outcome => return outcome,
        }
    }
}
