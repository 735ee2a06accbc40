//! The two socket options that pacing needs. Neither `socket2` nor `rustix` has them.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::TcpStream;

/// A kernel too old for one of these figures gives zero for it.
pub(crate) struct TcpInfo {
    pub(crate) min_round_trip: Duration,
    /// The most that the other end may put in one packet.
    pub(crate) packet_bytes: u32,
    pub(crate) out_of_order_packets: u32,
}

impl TcpInfo {
    pub(crate) fn of(socket: &TcpStream) -> io::Result<Self> {
        // SAFETY: the structure holds only integers, for which zero is valid.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of_val(&info) as libc::socklen_t;
        let pointer = (&raw mut info).cast();
        // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
        check(unsafe {
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &raw mut length)
        })?;
        Ok(Self {
            min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
            packet_bytes: info.tcpi_advmss,
            out_of_order_packets: info.tcpi_rcv_ooopack,
        })
    }
}

/// Limits what the other end may have under way. Unlike a small buffer, this lets it go on while the reader is late.
/// The kernel lifts the limit whenever it enlarges the buffer, so it must be set again and again.
pub(crate) fn limit_receive_window(socket: &TcpStream, bytes: u32) -> io::Result<()> {
    let value = libc::c_int::try_from(bytes).unwrap_or(libc::c_int::MAX);
    let length = size_of_val(&value) as libc::socklen_t;
    let pointer = (&raw const value).cast();
    // SAFETY: the kernel reads `length` bytes, which is the size of `value`.
    check(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, pointer, length)
    })
}

fn check(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
