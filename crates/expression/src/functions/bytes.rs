//! Functions between `bytea` and text.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, StringViewArray};
use arrow::datatypes::DataType;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::arguments::{Arguments, Compiled};
use super::signature::Parameter::{Bytes, Text};
use super::signature::{Function, Returns, builtin, overload, restated};
use crate::cast::{parse_escaped_bytes, parse_hex, write_hex};

const TEXT: Returns = Returns::Always(DataType::Utf8View);
const BYTES: Returns = Returns::Always(DataType::BinaryView);
/// These make a line of 76 characters.
const BASE64_LINE_BYTES: usize = 57;

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin("encode", [overload(&[Bytes, Text], TEXT, encode)]),
        builtin("decode", [overload(&[Text, Text], BYTES, decode)]),
        builtin("convert_from", [overload(&[Bytes, Text], TEXT, convert_from)]),
        builtin("convert_to", [overload(&[Text, Text], BYTES, convert_to)]),
        builtin("to_utf8", [overload(&[Text], BYTES, to_utf8)]).example("to_utf8('abc')", ""),
        builtin("from_utf8", [overload(&[Bytes], TEXT, from_utf8)])
            .example(r"from_utf8('\x4b69656c')", "Invalid and zero bytes become U+FFFD"),
        builtin("to_base64", [overload(&[Bytes], TEXT, to_base64)])
            .example("to_base64(to_utf8('abc'))", "On one line"),
        restated("from_base64").example("from_base64('YWJj')", ""),
        restated("from_hex").example("from_hex('4B')", "`to_hex` of bytes is the reverse"),
    ]
}

fn bytes(arguments: &Arguments, row: usize) -> &[u8] {
    arguments.values[0].array.as_binary_view().value(arguments.values[0].index(row))
}

fn to_utf8(arguments: &Arguments) -> Result<ArrayRef> {
    Ok(Arc::new(arguments.first()?.as_string_view().clone().to_binary_view()))
}

fn from_utf8(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.collect::<_, StringViewArray>(|row| {
        let text = String::from_utf8_lossy(bytes(arguments, row));
        // Text cannot hold a zero byte.
        Ok(Some(if text.contains('\0') { text.replace('\0', "\u{fffd}").into() } else { text }))
    })
}

fn to_base64(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.map_text(|row, text| {
        STANDARD.encode_string(bytes(arguments, row), text);
        Ok(true)
    })
}

fn unknown_format(name: &str) -> Error {
    ErrorKind::InvalidArgument.with(format!("unrecognized encoding: \"{name}\""))
}

fn encode(arguments: &Arguments) -> Result<ArrayRef> {
    let format = arguments.text(1);
    let mut formats = Compiled::new();
    arguments.map_text(|row, text| {
        match formats.get(format(row), |name| Ok(name.to_ascii_lowercase()))?.as_str() {
            "hex" => write_hex(bytes(arguments, row), text),
            "base64" => bytes(arguments, row).chunks(BASE64_LINE_BYTES).for_each(|line| {
                STANDARD.encode_string(line, text);
                text.extend((line.len() == BASE64_LINE_BYTES).then_some('\n'));
            }),
            "escape" => bytes(arguments, row).iter().for_each(|&byte| match byte {
                b'\\' => text.push_str("\\\\"),
                1..128 => text.push(byte.into()),
                _ => _ = write!(text, "\\{byte:03o}"),
            }),
            other => return Err(unknown_format(other)),
        }
        Ok(true)
    })
}

fn decode(arguments: &Arguments) -> Result<ArrayRef> {
    let [text, format] = [0, 1].map(|index| arguments.text(index));
    let mut formats = Compiled::new();
    arguments.collect::<_, BinaryViewArray>(|row| {
        let decoded = match formats.get(format(row), |name| Ok(name.to_ascii_lowercase()))?.as_str() {
            "hex" => parse_hex(text(row)),
            "base64" => STANDARD.decode(text(row).split_ascii_whitespace().collect::<String>()).ok(),
            "escape" => parse_escaped_bytes(text(row)),
            other => return Err(unknown_format(other)),
        };
        decoded
            .map(Some)
            .ok_or_else(|| ErrorKind::InvalidArgument.with(format!("invalid {} data", format(row))))
    })
}

fn check_is_unicode(encoding: &str) -> Result<()> {
    match ["utf8", "utf-8"].iter().any(|name| name.eq_ignore_ascii_case(encoding)) {
        true => Ok(()),
        false => Err(ErrorKind::Unsupported.with(format!("the encoding {encoding} is not supported"))),
    }
}

fn convert_from(arguments: &Arguments) -> Result<ArrayRef> {
    let (encoding, invalid) =
        (arguments.text(1), || ErrorKind::InvalidText.with("invalid byte sequence for UTF8"));
    arguments.map_text(|row, text| {
        check_is_unicode(encoding(row))?;
        let decoded = str::from_utf8(bytes(arguments, row)).ok().filter(|decoded| !decoded.contains('\0'));
        text.push_str(decoded.ok_or_else(invalid)?);
        Ok(true)
    })
}

fn convert_to(arguments: &Arguments) -> Result<ArrayRef> {
    let [text, encoding] = [0, 1].map(|index| arguments.text(index));
    arguments.collect::<_, BinaryViewArray>(|row| {
        check_is_unicode(encoding(row)).map(|()| Some(text(row).as_bytes()))
    })
}
