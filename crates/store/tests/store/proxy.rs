//! A network that breaks on demand, between a client and a store.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use crossdock_storage::Storage;
use crossdock_store::TestStore;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

/// Each fault strikes once, and ends that connection.
pub enum Fault {
    /// After that many more bytes of requests have passed.
    CutRequest(usize),
    /// After that many more bytes of answers have passed. With 0, the store acts and nobody hears.
    CutAnswer(usize),
    /// Loses the next answer, and keeps the client waiting until the test says so.
    LoseAnswerAfter(oneshot::Receiver<()>),
    /// After that many more bytes of answers, the rest passes a byte at a time. Each byte counts as a strike.
    Trickle(usize),
    /// After that many more bytes of requests, every packet from the client is dropped in silence.
    #[cfg(target_os = "linux")]
    BlackHole(usize),
}

pub struct Proxy {
    address: SocketAddr,
    state: Arc<State>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct State {
    fault: Mutex<Option<Fault>>,
    strikes: AtomicUsize,
    connections_to_drop: AtomicUsize,
    spares_nothing: AtomicBool,
}

impl Proxy {
    pub async fn to(store: &TestStore) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (listener.local_addr().unwrap(), store.address());
        let (state, mut tasks) = (Arc::new(State::default()), JoinSet::new());
        let shared = state.clone();
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                if shared.connections_to_drop.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok()
                {
                    shared.strikes.fetch_add(1, SeqCst);
                    continue;
                }
                connections.spawn(relay(client, target, shared.clone()));
            }
        });
        Self { address, state, _tasks: tasks }
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn storage(&self) -> Storage {
        Storage::connect(&[self.url()], &TestStore::secret()).unwrap()
    }

    pub fn plan(&self, fault: Fault) {
        *self.state.fault.lock() = Some(fault);
    }

    /// Each counts as a strike.
    pub fn drop_next_connections(&self, count: usize) {
        self.state.connections_to_drop.store(count, SeqCst);
    }

    /// From now on, the bytes of TLS's handshake count too.
    pub fn spare_nothing(&self) {
        self.state.spares_nothing.store(true, SeqCst);
    }

    pub fn strikes(&self) -> usize {
        self.state.strikes.load(SeqCst)
    }
}

const TLS_HANDSHAKE_BYTE: u8 = 0x16;

/// Faults spare TLS's handshake, so that a lost answer is the answer to a request.
#[derive(Clone, Copy, PartialEq)]
enum Handshake {
    Unknown,
    Greeted,
    Answered,
    Over,
}

async fn relay(mut client: TcpStream, target: SocketAddr, state: Arc<State>) -> std::io::Result<()> {
    let mut store = TcpStream::connect(target).await?;
    let (mut request, mut answer) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let mut handshake = Handshake::Unknown;
    loop {
        let (is_request, length) = tokio::select! {
            length = client.read(&mut request) => (true, length?),
            length = store.read(&mut answer) => (false, length?),
        };
        if length == 0 {
            return Ok(());
        }
        let (bytes, peer) = if is_request { (&request, &mut store) } else { (&answer, &mut client) };
        handshake = match (handshake, is_request) {
            (Handshake::Unknown, true) if bytes[0] == TLS_HANDSHAKE_BYTE => Handshake::Greeted,
            (Handshake::Greeted, false) => Handshake::Answered,
            (Handshake::Unknown | Handshake::Answered, true) => Handshake::Over,
            (unchanged, _) => unchanged,
        };
        let may_strike = handshake == Handshake::Over || state.spares_nothing.load(SeqCst);
        match may_strike.then(|| state.strike(is_request, length)).flatten() {
            None => peer.write_all(&bytes[..length]).await?,
            Some(Fault::CutRequest(last) | Fault::CutAnswer(last)) => {
                return peer.write_all(&bytes[..last]).await;
            }
            #[cfg(target_os = "linux")]
            Some(Fault::BlackHole(_)) => {
                const RETURN: u16 = 6;
                socket2::SockRef::from(&client)
                    .attach_filter(&[socket2::SockFilter::new(RETURN, 0, 0, 0)])?;
                std::future::pending::<()>().await;
            }
            Some(Fault::Trickle(passed)) => {
                peer.write_all(&bytes[..passed]).await?;
                for &byte in &bytes[passed..length] {
                    peer.write_u8(byte).await?;
                    state.strikes.fetch_add(1, SeqCst);
                    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
                }
            }
            Some(Fault::LoseAnswerAfter(signal)) => return signal.await.map_err(std::io::Error::other),
        }
    }
}

impl State {
    fn strike(&self, is_request: bool, length: usize) -> Option<Fault> {
        let mut fault = self.fault.lock();
        let (left, strikes_requests) = match fault.as_mut()? {
            Fault::CutRequest(left) => (left, true),
            Fault::CutAnswer(left) | Fault::Trickle(left) => (left, false),
            Fault::LoseAnswerAfter(_) => (&mut 0, false),
            #[cfg(target_os = "linux")]
            Fault::BlackHole(left) => (left, true),
        };
        if strikes_requests != is_request {
            return None;
        }
        if *left >= length {
            *left -= length;
            return None;
        }
        self.strikes.fetch_add(1, SeqCst);
        fault.take()
    }
}
