//! This worker's part in the exchange: the port at which others reach it, and the copies that it holds.
//!
//! Peers belong to one registration. Copies belong to the worker, and `retention` says how long they last.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;

use crossdock_exchange::{Exchange, Inquiry, Peers};
use crossdock_link::bulk::{BulkLinks, send_unpaced};
use crossdock_protocol::messages::Welcome;
use crossdock_resources::{AbortOnDropHandle, essential};
use crossdock_storage::{Priority, Storage};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};

use crate::Worker;

/// A worker takes the first that is free, so that several can share an address.
pub(crate) const PORTS: RangeInclusive<u16> = 7401..=7528;

/// It stays open for the worker's whole life.
pub(crate) struct Port {
    pub(crate) address: SocketAddr,
    listener: Arc<TcpListener>,
    runtime: Handle,
}

impl Port {
    /// A worker that cannot listen still runs tasks, and exchanges their rows through the store.
    pub(crate) fn open(host: &str, runtime: &Handle) -> Option<Self> {
        let listen = |ip: IpAddr| {
            PORTS
                .into_iter()
                .find_map(|port| runtime.block_on(crossdock_link::listen((ip, port).into())).ok())
        };
        let Some(listener) = host.parse().ok().and_then(listen) else {
            tracing::warn!(host, ports = ?PORTS, "cannot listen for other workers");
            return None;
        };
        send_unpaced(&listener);
        let address = listener.local_addr().ok()?;
        tracing::info!(%address, "listening for other workers");
        Some(Self { address, listener: Arc::new(listener), runtime: runtime.clone() })
    }
}

/// What one registration has of the exchange.
pub(crate) struct Membership {
    pub(crate) exchange: Exchange,
    pub(crate) peers: Arc<Peers>,
    /// The lease takes these, and passes them to the coordinator.
    pub(crate) inquiries: Mutex<mpsc::Receiver<Inquiry>>,
    _watching: AbortOnDropHandle<()>,
    _serving: Option<AbortOnDropHandle<()>>,
}

impl Membership {
    pub(crate) fn begin(worker: &Worker, welcome: &Welcome, storage: Storage) -> Self {
        let links = BulkLinks::new(&worker.config.secret, welcome.encrypts_exchange);
        let peers = Peers::new(links, welcome.checkpoint.epoch, Some(welcome.worker));

        let (inquirer, inquiries) = mpsc::channel(1);
        let exchange = Exchange::new(storage)
            .with_peers(peers.clone())
            .with_copies(worker.copies.clone())
            .with_logs(worker.logs.clone())
            .with_inquiries(inquirer);
        let serve = |port: &Port| {
            let serving =
                crossdock_exchange::serve(port.listener.clone(), exchange.with_priority(Priority::Bulk));
            AbortOnDropHandle::new(port.runtime.spawn(essential(serving)))
        };
        Self {
            _serving: worker.port.as_ref().map(serve),
            _watching: AbortOnDropHandle::new(worker.io.spawn(essential(peers.clone().watch()))),
            inquiries: Mutex::new(inquiries),
            exchange,
            peers,
        }
    }
}
