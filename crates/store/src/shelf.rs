//! A worker's copies of objects that a store already has, served to other workers over bulk
//! connections, so that they need not cross that store's link again.
//!
//! Nothing depends on a copy, so whatever goes wrong here only means that there is none. The files
//! have no names, and vanish with the shelf or its process.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::net::ToSocketAddrs;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{Holder, Secret};
use crossdock_storage::wire::BULK_PROTOCOL;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use crate::bulk::{BulkService, Objects};
use crate::disk::{Disk, Failure, Outcome};
use crate::server::{CLIENT_PATIENCE, tune};

/// A shelf takes the first that is free, so that workers can share a machine.
const PORTS: RangeInclusive<u16> = 7401..=7464;
/// Each takes a file descriptor.
const MAX_COPIES: usize = 2048;

#[derive(Clone, Debug)]
pub struct ShelfConfig {
    pub host: String,
    pub folder: PathBuf,
    pub secret: Secret,
    pub encrypted: bool,
    pub limit_bytes: u64,
    /// Each has a thread. Further ones are closed at once, and their clients turn to the store.
    pub most_connections: usize,
}

/// It opens its port when it is first given a copy.
pub struct Shelf {
    config: ShelfConfig,
    io: Handle,
    copies: Arc<Copies>,
    serving: OnceLock<Option<(Holder, AbortOnDropHandle<()>)>>,
}

struct Copies {
    identity: u64,
    /// Never locked while a file is written or closed.
    files: Mutex<HashMap<String, (Arc<File>, u64)>>,
    /// Of the files, and of those being written.
    bytes: AtomicU64,
}

impl Shelf {
    pub fn new(config: ShelfConfig, io: Handle) -> Self {
        let identity = uuid::Uuid::new_v4().as_u64_pair().1;
        let copies = Arc::new(Copies { identity, files: Mutex::default(), bytes: 0.into() });
        Self { config, io, copies, serving: OnceLock::new() }
    }

    /// Blocks on the disk. `None` if the copy was not kept.
    pub fn keep(&self, path: String, chunks: &[Bytes]) -> Option<Holder> {
        let (holder, _) = self.serving.get_or_init(|| self.open()).as_ref()?;
        let (copies, bytes) = (&self.copies, chunks.iter().map(|chunk| chunk.len() as u64).sum());
        let has_room = copies.bytes.fetch_add(bytes, Relaxed) + bytes <= self.config.limit_bytes
            && copies.files.lock().len() < MAX_COPIES;
        let Some(Ok(file)) = has_room.then(|| self.write(chunks)) else {
            copies.bytes.fetch_sub(bytes, Relaxed);
            return None;
        };
        copies.files.lock().insert(path, (Arc::new(file), bytes));
        Some(*holder)
    }

    /// Never blocks: the disk is freed in the background.
    pub fn discard(&self, prefix: &str) {
        let is_inside = |path: &str| path.strip_prefix(prefix).is_some_and(|rest| rest.starts_with('/'));
        let files: Vec<_> = self.copies.files.lock().extract_if(|path, _| is_inside(path)).collect();
        self.copies.bytes.fetch_sub(files.iter().map(|(_, (_, bytes))| bytes).sum(), Relaxed);
        self.io.spawn_blocking(move || drop(files));
    }

    fn write(&self, chunks: &[Bytes]) -> io::Result<File> {
        let mut file = tempfile::tempfile_in(&self.config.folder)?;
        let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
        let mut unwritten = slices.as_mut_slice();
        while !unwritten.is_empty() {
            match file.write_vectored(unwritten)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut unwritten, written),
            }
        }
        Ok(file)
    }

    fn open(&self) -> Option<(Holder, AbortOnDropHandle<()>)> {
        let ShelfConfig { host, secret, encrypted, most_connections, .. } = &self.config;
        let resolved = (host.as_str(), 0).to_socket_addrs().ok().and_then(|mut found| found.next());
        let listen = |ip| {
            PORTS
                .into_iter()
                .find_map(|port| self.io.block_on(crossdock_link::listen((ip, port).into())).ok())
        };
        let Some(listener) =
            resolved.map(|address| address.ip()).filter(|ip| !ip.is_unspecified()).and_then(listen)
        else {
            tracing::warn!(host, ports = ?PORTS, "cannot listen, so other workers will read only from the stores");
            return None;
        };
        let holder = Holder { address: listener.local_addr().ok()?, identity: self.copies.identity };
        tracing::info!(address = %holder.address, "the stores are slow: keeping copies for other workers");
        let tls = encrypted.then(|| {
            let mut tls = crossdock_link::tls::server_config(secret);
            Arc::make_mut(&mut tls).alpn_protocols = vec![BULK_PROTOCOL.into()];
            TlsAcceptor::from(tls)
        });
        let service = Arc::new(BulkService::new(self.copies.clone(), secret));
        Some((
            holder,
            AbortOnDropHandle::new(self.io.spawn(serve(listener, service, tls, *most_connections))),
        ))
    }
}

impl Drop for Shelf {
    fn drop(&mut self) {
        let files = std::mem::take(&mut *self.copies.files.lock());
        self.io.spawn_blocking(move || drop(files));
    }
}

impl Objects for Copies {
    fn identity(&self) -> u64 {
        self.identity
    }

    fn open(&self, path: &str) -> Outcome<(Arc<File>, u64)> {
        self.files.lock().get(path).cloned().ok_or(Failure::NoSuchKey)
    }

    fn writable(&self) -> Option<&Disk> {
        None
    }
}

async fn serve(listener: TcpListener, service: Arc<BulkService>, tls: Option<TlsAcceptor>, most: usize) {
    crossdock_storage::wire::send_unpaced(&listener);
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok(_) if connections.len() >= most => {}
                Ok((socket, _)) => drop(connections.spawn(converse(socket, service.clone(), tls.clone()))),
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            },
        }
    }
}

async fn converse(socket: TcpStream, service: Arc<BulkService>, tls: Option<TlsAcceptor>) -> io::Result<()> {
    tune(&socket)?;
    match tls {
        None => service.serve(socket).await,
        Some(tls) => {
            service.serve_encrypted(tokio::time::timeout(CLIENT_PATIENCE, tls.accept(socket)).await??).await
        }
    }
}
