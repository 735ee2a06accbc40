//! Trino's functions of `varbinary`.

use arrow::array::{ArrayRef, AsArray, BinaryViewArray};
use arrow::datatypes::{DataType, Int64Type};
use aws_lc_rs::{digest, hmac};
use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use crossdock_protocol::Result;

use super::guards::{invalid, plain};
use crate::functions::arguments::Arguments;
use crate::functions::signature::Function;
use crate::functions::signature::Parameter::{Bytes, Integer, Text};

const BYTES: DataType = DataType::BinaryView;

pub(super) fn all() -> Vec<Function> {
    let signer = |name, kernel| plain(name, &[Bytes, Bytes], BYTES, kernel);
    vec![
        plain("trino.sha1", &[Bytes], BYTES, |inputs| {
            map(inputs, |bytes| Ok(digest::digest(&digest::SHA1_FOR_LEGACY_USE_ONLY, bytes)))
        }),
        plain("trino.xxhash64", &[Bytes], BYTES, |inputs| {
            map(inputs, |bytes| Ok(twox_hash::XxHash64::oneshot(0, bytes).to_be_bytes()))
        }),
        plain("trino.reverse_bytes", &[Bytes], BYTES, |inputs| {
            map(inputs, |bytes| Ok(bytes.iter().rev().copied().collect::<Vec<_>>()))
        }),
        plain("trino.crc32", &[Bytes], DataType::Int64, |inputs| {
            let bytes = reader(inputs, 0);
            inputs.map::<Int64Type>(|row| Ok(crc32fast::hash(bytes(row)).into()))
        }),
        plain("trino.hash_of_integer", &[Integer], DataType::Int64, |numbers| {
            let number = numbers.read::<Int64Type>(0);
            numbers.map::<Int64Type>(|row| {
                Ok(twox_hash::XxHash64::oneshot(0, &number(row).to_le_bytes()) as i64)
            })
        }),
        plain("trino.checksum", &[Text], BYTES, checksum),
        plain("trino.from_big_endian", &[Bytes], DataType::Int64, from_big_endian),
        plain("trino.from_base64", &[Text], BYTES, |texts| from_base64(texts, &base64::alphabet::STANDARD)),
        plain("trino.from_base64url", &[Text], BYTES, |texts| {
            from_base64(texts, &base64::alphabet::URL_SAFE)
        }),
        signer("trino.hmac_sha1", |inputs| sign(inputs, hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY)),
        signer("trino.hmac_sha256", |inputs| sign(inputs, hmac::HMAC_SHA256)),
        signer("trino.hmac_sha512", |inputs| sign(inputs, hmac::HMAC_SHA512)),
    ]
}

pub(super) fn reader<'a>(arguments: &'a Arguments, index: usize) -> impl Fn(usize) -> &'a [u8] {
    let value = &arguments.values[index];
    move |row| value.array.as_binary_view().value(value.index(row))
}

fn map<T: AsRef<[u8]>>(arguments: &Arguments, kernel: impl Fn(&[u8]) -> Result<T>) -> Result<ArrayRef> {
    let bytes = reader(arguments, 0);
    arguments.collect::<_, BinaryViewArray>(|row| kernel(bytes(row)).map(Some))
}

fn sign(arguments: &Arguments, algorithm: hmac::Algorithm) -> Result<ArrayRef> {
    let [message, key] = [0, 1].map(|index| reader(arguments, index));
    arguments.collect::<_, BinaryViewArray>(|row| match key(row) {
        [] => Err(invalid("the key of an HMAC must not be empty")),
        key => Ok(Some(hmac::sign(&hmac::Key::new(algorithm, key), message(row)).as_ref().to_vec())),
    })
}

/// From the digits of a sum of hashes.
fn checksum(arguments: &Arguments) -> Result<ArrayRef> {
    const PRIME: u64 = 0x9E37_79B1_85EB_CA87;
    let sum = arguments.text(0);
    arguments.collect::<_, BinaryViewArray>(|row| {
        let sum: i128 = sum(row).parse().map_err(|_| invalid("not a sum of hashes"))?;
        Ok(Some((sum as u64).wrapping_mul(PRIME).to_le_bytes()))
    })
}

fn from_big_endian(arguments: &Arguments) -> Result<ArrayRef> {
    let bytes = reader(arguments, 0);
    arguments.map::<Int64Type>(|row| {
        let first = bytes(row).first().map_or(0, |&byte| i64::from(byte as i8) >> 8);
        Ok(bytes(row).iter().fold(first, |number, &byte| number << 8 | i64::from(byte)))
    })
}

fn from_base64(arguments: &Arguments, alphabet: &base64::alphabet::Alphabet) -> Result<ArrayRef> {
    let lenient = GeneralPurposeConfig::new()
        .with_decode_padding_mode(DecodePaddingMode::Indifferent)
        .with_decode_allow_trailing_bits(true);
    let (engine, text) = (GeneralPurpose::new(alphabet, lenient), arguments.text(0));
    arguments.collect::<_, BinaryViewArray>(|row| {
        engine.decode(text(row)).map(Some).map_err(|error| invalid(&format!("invalid base64: {error}")))
    })
}
