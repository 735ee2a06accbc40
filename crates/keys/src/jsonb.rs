//! The order of `jsonb`, as bytes.
//!
//! A table's column is trusted to hold valid JSON, but another program may have written it, so nothing here
//! panics on any text.

/// The first byte of each kind of value. An empty array that stands alone comes before all else.
const LONE_EMPTY_ARRAY: u8 = 0;
const NULL: u8 = 1;
const STRING: u8 = 2;
const NUMBER: u8 = 3;
const BOOLEAN: u8 = 4;
const ARRAY: u8 = 5;
const OBJECT: u8 = 6;

/// Bytes that compare as a `jsonb` value does in PostgreSQL, where `1.0` equals `1`.
pub fn jsonb_key(mut text: &str) -> Vec<u8> {
    let mut key = Vec::with_capacity(text.len());
    // Arrays and objects go by their size first. For each one that is open: where its size belongs, and its size so far.
    let mut open: Vec<(usize, u32)> = Vec::new();
    while let Some(first) = text.chars().next() {
        let (token, rest) = text.split_at(token_length(text, first));
        text = rest;
        if let Some((_, size)) = open.last_mut().filter(|_| "\"-0123456789ntf[{".contains(first)) {
            *size += 1;
        }
        match first {
            '"' => write_string(token, &mut key),
            '-' | '0'..='9' => write_number(token, &mut key),
            'n' => key.push(NULL),
            't' | 'f' => key.extend([BOOLEAN, u8::from(first == 't')]),
            '[' | '{' => {
                open.push((key.len() + 1, 0));
                key.extend([if first == '[' { ARRAY } else { OBJECT }, 0, 0, 0, 0]);
            }
            ']' | '}' if let Some((place, size)) = open.pop() => {
                key[place..place + 4].copy_from_slice(&size.to_be_bytes())
            }
            _ => {}
        }
    }
    if key == [ARRAY, 0, 0, 0, 0] { vec![LONE_EMPTY_ARRAY] } else { key }
}

/// The key with a character for each byte, which keeps its order. Text that is such a key already stays as it is.
pub(crate) fn key_as_text(text: &str) -> String {
    match text.bytes().next() {
        Some(..=OBJECT) => text.to_owned(),
        _ => jsonb_key(text).into_iter().map(char::from).collect(),
    }
}

fn token_length(text: &str, first: char) -> usize {
    let mut is_escaped = true;
    let end = match first {
        '"' => text
            .bytes()
            .position(|byte| {
                let is_end = byte == b'"' && !is_escaped;
                is_escaped = byte == b'\\' && !is_escaped;
                is_end
            })
            .map(|quote| quote + 1),
        '-' | '0'..='9' | 'n' | 't' | 'f' => text.find([',', ']', '}', ' ', '\t', '\r', '\n']),
        _ => Some(first.len_utf8()),
    };
    end.unwrap_or(text.len())
}

fn write_string(quoted: &str, key: &mut Vec<u8>) {
    let unescaped = quoted.contains('\\').then(|| serde_json::from_str::<String>(quoted).ok()).flatten();
    key.push(STRING);
    key.extend(unescaped.as_deref().unwrap_or(quoted.trim_matches('"')).bytes());
    key.push(0);
}

/// The sign, the place of the point, and the significant digits.
fn write_number(number: &str, key: &mut Vec<u8>) {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let decimals = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let digits = mantissa.replace(['-', '.'], "");
    let digits = digits.trim_start_matches('0');
    if digits.is_empty() {
        return key.extend([NUMBER, 1]);
    }
    let is_negative = number.starts_with('-');
    let point = digits.len() as i64 - decimals as i64 + exponent.parse::<i32>().map_or(0, i64::from);
    let point = (point as u64 ^ 1 << 63).to_be_bytes();
    let magnitude = point.into_iter().chain(digits.trim_end_matches('0').bytes()).chain([0]);
    key.extend([NUMBER, if is_negative { 0 } else { 2 }]);
    key.extend(magnitude.map(|byte| if is_negative { !byte } else { byte }));
}
