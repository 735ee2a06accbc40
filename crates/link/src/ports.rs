//! Binds ports, and keeps one for another process that is yet to start.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crossdock_protocol::{Error, ErrorKind, Result};
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;

/// Clients and workers come in bursts of hundreds. One that finds the queue full waits a second
/// before it tries again, and the usual length is 128. The kernel lowers this to its own limit.
const QUEUED_CONNECTIONS: i32 = 16_384;

static ARE_PORTS_RESERVED: AtomicBool = AtomicBool::new(false);

/// Keeps a port from every process but those of this user that have called [`use_reserved_ports`]. While none of them
/// listens, connections are refused as if the port were free.
pub struct Reservation {
    _socket: Socket,
}

impl Reservation {
    pub fn of(address: SocketAddr) -> io::Result<Self> {
        // Only listening proves that nobody else has the port. The socket then stops, and stays bound.
        let socket = listening(address, false)?;
        socket.set_reuse_address(false)?;
        socket.set_reuse_port(true)?;
        socket.shutdown(Shutdown::Read)?;
        Ok(Self { _socket: socket })
    }
}

/// Says that another process holds a [`Reservation`] for each port on which this one will listen.
pub fn use_reserved_ports() {
    ARE_PORTS_RESERVED.store(true, Relaxed);
}

/// Binds a port, with an error that an operator can act on.
pub async fn listen(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::from_std(bind(address)?).map_err(|error| cannot_listen(address, &error))
}

/// The same outside a runtime.
pub fn bind(address: SocketAddr) -> Result<std::net::TcpListener> {
    let socket = listening(address, ARE_PORTS_RESERVED.load(Relaxed));
    socket.map(Into::into).map_err(|error| cannot_listen(address, &error))
}

fn listening(address: SocketAddr, is_reserved: bool) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    if is_reserved {
        socket.set_reuse_port(true)?;
    }
    socket.bind(&address.into())?;
    socket.listen(QUEUED_CONNECTIONS)?;
    Ok(socket)
}

fn cannot_listen(address: SocketAddr, error: &io::Error) -> Error {
    let refusal = ErrorKind::Configuration.with(format!("cannot listen on {address}: {error}"));
    match error.kind() {
        io::ErrorKind::AddrInUse => refusal.with_hint("Stop what uses that port, or choose another."),
        io::ErrorKind::AddrNotAvailable => refusal.with_hint("--host must be an address of this machine."),
        _ => refusal,
    }
}
