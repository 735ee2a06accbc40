//! Values that several commands read: sizes, and secrets.
//!
//! Secrets come only from the environment, since any user of a machine can read its command lines.

use crossdock_protocol::{ErrorKind, Result, Secret};

pub const SECRET_VARIABLE: &str = "CROSSDOCK_SECRET";
/// Where `crossdock sql` connects.
pub const URL_VARIABLE: &str = "CROSSDOCK_URL";
/// Where `crossdock load` connects.
pub const SERVER_VARIABLE: &str = "CROSSDOCK_SERVER";
pub const PASSWORD_VARIABLE: &str = "CROSSDOCK_PASSWORD";
/// Set by `crossdock up` for the nodes whose ports it has reserved.
pub const RESERVED_PORTS_VARIABLE: &str = "CROSSDOCK_RESERVED_PORTS";

/// Whoever can reach a node can test guesses at the secret offline, so it must not be guessable.
const MIN_SECRET_BYTES: usize = 16;

/// The secret that nodes share.
pub fn secret() -> Result<Secret> {
    let problem = match std::env::var(SECRET_VARIABLE) {
        Ok(text) if text.len() >= MIN_SECRET_BYTES => return Ok(Secret::new(&text)),
        Ok(_) => format!("{SECRET_VARIABLE} is shorter than {MIN_SECRET_BYTES} characters"),
        Err(_) => format!("{SECRET_VARIABLE} is not set"),
    };
    let hint = "Give every node the same random secret, such as the output of `openssl rand -hex 24`.";
    Err(ErrorKind::Configuration.with(problem).with_hint(hint))
}

pub fn password() -> Option<Secret> {
    secret_in(PASSWORD_VARIABLE)
}

pub fn secret_in(variable: &str) -> Option<Secret> {
    std::env::var(variable).ok().filter(|text| !text.is_empty()).map(|text| Secret::new(&text))
}

pub fn required_password() -> Result<Secret> {
    password().ok_or_else(|| ErrorKind::Configuration.with(format!("{PASSWORD_VARIABLE} is not set")))
}

/// Reads `512MiB`, `1.5GiB` or `8GB`. The unit is required: a bare `2048` is too easily meant as MiB.
pub fn parse_bytes(text: &str) -> Result<u64, String> {
    let (number, unit) = text.split_at(text.find(|c: char| c.is_ascii_alphabetic()).unwrap_or(text.len()));
    let unit_bytes: Option<u64> = match unit.to_ascii_lowercase().as_str() {
        "mib" => Some(1 << 20),
        "gib" => Some(1 << 30),
        "tib" => Some(1 << 40),
        "mb" => Some(1_000_000),
        "gb" => Some(1_000_000_000),
        "tb" => Some(1_000_000_000_000),
        _ => None,
    };
    match (number.trim().parse::<f64>(), unit_bytes) {
        (Ok(number), Some(unit_bytes)) if number > 0.0 => Ok((number * unit_bytes as f64) as u64),
        _ => Err("expected a size with a unit, such as 512MiB, 2GiB or 8GB".into()),
    }
}
