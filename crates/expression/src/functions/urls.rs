//! Trino's functions of URLs. They split a URL as RFC 3986 does, and unlike a browser they change no part of it.

use std::borrow::Cow;

use arrow::array::{ArrayRef, Int64Array, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_protocol::{ErrorKind, Result};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::arguments::Arguments;
use super::signature::Parameter::Text;
use super::signature::{Function, Returns, builtin, overload};

const TEXT: Returns = Returns::Always(DataType::Utf8View);
/// What a form escapes. It writes a space as `+`.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'*');

pub(super) fn all() -> Vec<Function> {
    let of_text = |kernel| [overload(&[Text], TEXT, kernel)];
    vec![
        builtin("url_extract_host", of_text(|urls| part(urls, |url| url.host_and_port().0.into()))).example(
            "url_extract_host('https://example.com:8443/p?id=7')",
            "Null for an invalid URL. Likewise `url_extract_protocol`, `_port`, `_path`, `_query` and `_fragment`",
        ),
        builtin("url_extract_protocol", of_text(|urls| part(urls, |url| url.scheme.into()))),
        builtin("url_extract_port", [overload(&[Text], Returns::Always(DataType::Int64), port)]),
        builtin("url_extract_path", of_text(|urls| part(urls, |url| unescaped(url.path)))),
        builtin("url_extract_query", of_text(|urls| part(urls, |url| unescaped(url.query)))),
        builtin("url_extract_fragment", of_text(|urls| part(urls, |url| unescaped(url.fragment)))),
        builtin("url_extract_parameter", [overload(&[Text, Text], TEXT, parameter)])
            .example("url_extract_parameter('/p?id=7&to=St+Pauli', 'to')", ""),
        builtin("url_encode", of_text(encode)).example("url_encode('Köln Hbf')", ""),
        builtin("url_decode", of_text(decode)).example("url_decode('K%C3%B6ln+Hbf')", ""),
    ]
}

/// A part that is absent is empty.
#[derive(Default)]
struct Url<'a> {
    scheme: &'a str,
    authority: &'a str,
    path: &'a str,
    query: &'a str,
    fragment: &'a str,
}

impl<'a> Url<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let is_forbidden =
            |byte| matches!(byte, 0..=b' ' | 0x7f | b'"' | b'<' | b'>' | b'\\' | b'^' | b'`' | b'{'..=b'}');
        if text.bytes().any(is_forbidden) || !has_whole_escapes(text) {
            return None;
        }
        let mut url = Self::default();
        let mut rest;
        (rest, url.fragment) = text.split_once('#').unwrap_or((text, ""));
        if let Some(end) = rest.bytes().position(|byte| matches!(byte, b':' | b'/' | b'?'))
            && let Some(after) = rest[end..].strip_prefix(':')
        {
            (url.scheme, rest) = (&rest[..end], after);
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte);
            if !url.scheme.bytes().next()?.is_ascii_alphabetic() || !url.scheme.bytes().all(is_allowed) {
                return None;
            }
            // A URL such as `mailto:a@example.com` has no further parts.
            if !rest.starts_with('/') {
                return Some(url);
            }
        }
        (url.path, url.query) = rest.split_once('?').unwrap_or((rest, ""));
        if let Some(after) = url.path.strip_prefix("//") {
            (url.authority, url.path) = after.split_at(after.find('/').unwrap_or(after.len()));
        }
        Some(url)
    }

    fn host_and_port(&self) -> (&'a str, &'a str) {
        let server = self.authority.rsplit('@').next().unwrap_or_default();
        server.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')).unwrap_or((server, ""))
    }
}

fn has_whole_escapes(text: &str) -> bool {
    let is_whole = |at| {
        text.as_bytes().get(at + 1..at + 3).is_some_and(|code: &[u8]| code.iter().all(u8::is_ascii_hexdigit))
    };
    memchr::memchr_iter(b'%', text.as_bytes()).all(is_whole)
}

fn unescaped(text: &str) -> Cow<'_, str> {
    percent_decode_str(text).decode_utf8_lossy()
}

fn write_form_value(escaped: &str, text: &mut String) {
    for (place, word) in escaped.split('+').enumerate() {
        text.extend([if place > 0 { " " } else { "" }, &unescaped(word)]);
    }
}

fn part(arguments: &Arguments, pick: impl Fn(Url<'_>) -> Cow<'_, str>) -> Result<ArrayRef> {
    let text = arguments.text(0);
    arguments.collect::<_, StringViewArray>(|row| Ok(Url::parse(text(row)).map(&pick)))
}

fn port(arguments: &Arguments) -> Result<ArrayRef> {
    let text = arguments.text(0);
    let port = |row| Url::parse(text(row))?.host_and_port().1.parse::<u32>().ok().map(i64::from);
    arguments.collect::<_, Int64Array>(|row| Ok(port(row)))
}

fn parameter(arguments: &Arguments) -> Result<ArrayRef> {
    let [url, name] = [0, 1].map(|index| arguments.text(index));
    arguments.map_text(|row, text| {
        let pairs = Url::parse(url(row)).into_iter().flat_map(|url| url.query.split_terminator('&'));
        let found =
            pairs.map(|pair| pair.split_once('=').unwrap_or((pair, ""))).find(|pair| pair.0 == name(row));
        Ok(found.map(|(_, value)| write_form_value(value, text)).is_some())
    })
}

fn encode(arguments: &Arguments) -> Result<ArrayRef> {
    let plain = arguments.text(0);
    arguments.map_text(|row, text| {
        text.extend(
            utf8_percent_encode(plain(row), ESCAPED).map(|part| if part == "%20" { "+" } else { part }),
        );
        Ok(true)
    })
}

fn decode(arguments: &Arguments) -> Result<ArrayRef> {
    let escaped = arguments.text(0);
    arguments.map_text(|row, text| {
        if !has_whole_escapes(escaped(row)) {
            return Err(ErrorKind::InvalidArgument.with("two hexadecimal digits must follow each % in a URL"));
        }
        write_form_value(escaped(row), text);
        Ok(true)
    })
}
