//! The `options` of a startup message, which PostgreSQL reads as a command line.

use crossdock_protocol::{Error, ErrorKind, Result};

/// Returns the names and values in `-c name=value`, `-cname=value` and `--name=value`. Any other word is an error.
pub fn settings_in(options: &str) -> Result<Vec<(String, String)>> {
    let mut settings = Vec::new();
    let mut words = split(options)?.into_iter();
    while let Some(word) = words.next() {
        let assignment = match word.split_at_checked(2) {
            Some(("--", "")) if words.len() == 0 => break,
            Some(("-c", "")) => words.next().ok_or_else(|| malformed("-c must be followed by a setting"))?,
            Some(("-c" | "--", assignment)) => assignment.to_owned(),
            _ => return Err(malformed(&format!("\"{word}\" is not a setting"))),
        };
        let Some((name, value)) = assignment.split_once('=') else {
            return Err(malformed(&format!("\"{assignment}\" requires a value")));
        };
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

/// White space separates words, and a backslash makes the next character an ordinary one. Quotes are ordinary.
fn split(options: &str) -> Result<Vec<String>> {
    let mut words = Vec::new();
    let mut word = String::new();
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.push(characters.next().ok_or_else(|| malformed("they end in a backslash"))?),
            ' ' | '\t'..='\r' => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.push(word);
    words.retain(|word| !word.is_empty());
    Ok(words)
}

fn malformed(reason: &str) -> Error {
    let error = ErrorKind::Syntax.with(format!("invalid options at login: {reason}"));
    error.with_hint("Write -c name=value for each setting, with a backslash before each space in a value.")
}

#[cfg(test)]
mod tests {
    use super::settings_in;

    #[test]
    fn options_are_split_as_postgresql_splits_them() {
        let cases: [(&str, &[(&str, &str)]); 6] = [
            (" \t", &[]),
            ("-c a=1  -cb=2\n--c=3 --", &[("a", "1"), ("b", "2"), ("c", "3")]),
            (r"-c search_path=a,\ b", &[("search_path", "a, b")]),
            (r"-c a=x\\ -c b=\é='y'", &[("a", r"x\"), ("b", "é='y'")]),
            ("--statement-timeout=-1 -c a-b=", &[("statement_timeout", "-1"), ("a_b", "")]),
            ("-c-ca=1", &[("_ca", "1")]),
        ];
        for (options, expected) in cases {
            let found = settings_in(options).unwrap();
            let found: Vec<_> = found.iter().map(|(name, value)| (name.as_str(), value.as_str())).collect();
            assert_eq!(found, expected, "{options}");
        }
    }

    #[test]
    fn no_word_is_passed_over() {
        for options in
            ["-c a=x, y", "-c a='x y'", "a=1", "-c", "-c a", "--a", "-e", "-- -c a=1", r"-c a=1\", "€"]
        {
            assert!(settings_in(options).is_err(), "{options}");
        }
    }
}
