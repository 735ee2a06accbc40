//! Trino's IP addresses. Each is the 16 bytes of an IPv6 address, into which one of IPv4 is mapped.

use std::fmt::Write;
use std::net::{IpAddr, Ipv6Addr};

use arrow::array::{ArrayRef, BinaryViewArray, BooleanArray};
use arrow::datatypes::DataType;
use crossdock_protocol::Result;

use super::bytes::reader;
use super::guards::{invalid, plain};
use crate::functions::arguments::{Arguments, Compiled};
use crate::functions::signature::Function;
use crate::functions::signature::Parameter::{Bytes, Text};

pub(super) fn all() -> Vec<Function> {
    vec![
        plain("trino.address_of", &[Text], DataType::BinaryView, parse),
        plain("trino.address_text", &[Bytes], DataType::Utf8View, write),
        plain("trino.network_contains", &[Text, Bytes], DataType::Boolean, contains),
    ]
}

fn mapped(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}

fn address(bytes: &[u8]) -> Result<Ipv6Addr> {
    <[u8; 16]>::try_from(bytes).map(Ipv6Addr::from).map_err(|_| invalid("an IP address has 16 bytes"))
}

fn parse(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.collect::<_, BinaryViewArray>(|row| match text(row).parse() {
        Ok(address) => Ok(Some(mapped(address).octets())),
        Err(_) => Err(invalid(&format!("not an IP address: {}", text(row)))),
    })
}

fn write(arguments: &Arguments) -> Result<ArrayRef> {
    let bytes = reader(arguments, 0);
    arguments.map_text(|row, text| Ok(write!(text, "{}", address(bytes(row))?.to_canonical()).is_ok()))
}

/// The first address of a network such as `10.0.0.0/8`, and the bits that all its addresses share.
fn network(text: &str) -> Option<(u128, u128)> {
    let (first, length) = text.split_once('/')?;
    let first: IpAddr = first.parse().ok()?;
    let free_bits = if first.is_ipv4() { 32_u32 } else { 128 }.checked_sub(length.parse().ok()?)?;
    let (first, mask) = (mapped(first).to_bits(), u128::MAX.checked_shl(free_bits).unwrap_or(0));
    (first & mask == first).then_some((first, mask))
}

fn contains(arguments: &Arguments) -> Result<ArrayRef> {
    let (text, bytes, mut compiled) = (arguments.text(0), reader(arguments, 1), Compiled::new());
    arguments.collect::<_, BooleanArray>(|row| {
        let parse = |text| network(text).ok_or_else(|| invalid(&format!("not a network: {text}")));
        let (first, mask) = *compiled.get(text(row), parse)?;
        Ok(Some(address(bytes(row))?.to_bits() & mask == first))
    })
}
