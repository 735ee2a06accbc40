//! Masks the passwords and keys that people write into statements, as other systems have them do.
//!
//! Only the contents of strings are masked, so nobody can use this to hide what a statement does.

use std::ops::Range;

use sqlparser::tokenizer::Token;

use super::lexer;

/// How the name of an argument, an option, a column or a URL's parameter ends if its value is a secret.
const ENDINGS: [&str; 12] = [
    "password",
    "passwd",
    "secret",
    "token",
    "credential",
    "credentials",
    "signature",
    "access_key",
    "access_key_id",
    "api_key",
    "private_key",
    "secret_key",
];
const MASK: &str = "...";

/// `None` if `text` shows no sign of a secret.
pub fn with_secrets_masked(text: &str) -> Option<String> {
    let lowered = text.to_ascii_lowercase();
    if !lowered.contains("://") && !ENDINGS.iter().any(|ending| lowered.contains(ending)) {
        return None;
    }
    let mut secrets = Vec::new();
    let mut follows_name = false;
    for (token, bytes) in lexer::tokens_with_bytes(text) {
        follows_name = match token {
            Token::Word(word) => names_a_secret(&word.value.to_ascii_lowercase()),
            Token::Eq | Token::RArrow | Token::Assignment | Token::Colon | Token::LParen => follows_name,
            Token::CustomBinaryOperator(operator) if operator == "||" => follows_name,
            Token::SingleQuotedString(_) if follows_name => {
                secrets.push(bytes);
                true
            }
            Token::SingleQuotedString(_) => {
                let is_name = ENDINGS.contains(&lowered[bytes.clone()].trim_matches('\''));
                let inside = secrets_in_string(&lowered[bytes.clone()]);
                secrets.extend(inside.map(|found| bytes.start + found.start..bytes.start + found.end));
                is_name
            }
            _ => false,
        };
    }
    (!secrets.is_empty()).then(|| masked(text, secrets))
}

/// Masks every string and number of an `INSERT`, which may be personal data. Returns `None` for any other statement.
/// The submission of a job counts as its statement, and keeps the job's id.
/// It reads no more tokens than would fill `enough_bytes`, and cuts the text there.
pub fn with_inserted_values_masked(text: &str, enough_bytes: usize) -> Option<String> {
    let mut values = Vec::new();
    let mut is_insert = false;
    let mut follows_insert = false;
    let mut is_submission = false;
    let mut end = 0;
    for (number, (token, bytes)) in lexer::tokens_with_bytes(text).enumerate() {
        let is = |keyword: &str| text[bytes.clone()].eq_ignore_ascii_case(keyword);
        is_submission |= number == 0 && is("submit");
        if number == 0 && !is_submission && !is("insert") && !is("with") && !is("explain") {
            return None;
        }
        is_insert |= follows_insert && (is("into") || is("overwrite"));
        follows_insert = is("insert");
        if number >= enough_bytes && is_insert {
            break;
        }
        end = bytes.end;
        let is_string = !matches!(token, Token::Word(_)) && text[bytes.clone()].ends_with(['\'', '$']);
        let is_job_id = is_submission && number == 2;
        if (is_string && !is_job_id) || matches!(token, Token::Number(..)) {
            values.push(bytes);
        }
    }
    is_insert.then(|| masked(&text[..end], values))
}

/// Masks the secrets in text that is not SQL, such as a file's name or an error's message, if it has a URL.
pub fn with_urls_masked(text: &str) -> String {
    match text.contains("://") {
        true => masked(text, secrets_in_string(&text.to_ascii_lowercase()).collect()),
        false => text.to_owned(),
    }
}

fn names_a_secret(name: &str) -> bool {
    ENDINGS.iter().any(|ending| name.ends_with(ending))
}

/// As in `s3://user:SECRET@host/path?token=SECRET`, `host=there password = 'SECRET'` and `{"password": "SECRET"}`.
fn secrets_in_string(string: &str) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    let words = string.split(|character: char| character.is_ascii_whitespace() || "'&;?".contains(character));
    let words = words.map(move |word| {
        start += word.len() + 1;
        (start - word.len() - 1, word)
    });
    let mut previous = "";
    let mut awaits_value = false;
    words.filter(|(_, word)| !word.is_empty()).filter_map(move |(offset, word)| {
        let follows_name = names_a_secret(std::mem::replace(&mut previous, word));
        let found = match std::mem::take(&mut awaits_value) {
            true => 0..word.len(),
            false if follows_name && word.starts_with('=') => 1..word.len(),
            false => value_of_secret_parameter(word).or_else(|| password_of_url(word))?,
        };
        awaits_value = found.start == word.len();
        (!found.is_empty()).then(|| offset + found.start..offset + found.end)
    })
}

fn value_of_secret_parameter(word: &str) -> Option<Range<usize>> {
    // In a path it is a folder's name.
    let parameter = word.match_indices('=').take(1).filter(|(end, _)| !word[..*end].contains('/'));
    let (end, separator) =
        parameter.chain(word.match_indices("\":")).find(|(end, _)| names_a_secret(&word[..*end]))?;
    Some(end + separator.len()..word.len())
}

/// A key for S3 may itself hold slashes, so it is taken to reach to the last `@`.
fn password_of_url(word: &str) -> Option<Range<usize>> {
    let user = word.find("://")? + "://".len();
    let colon = user + word[user..].find([':', '/'])?;
    word[colon..].starts_with(':').then_some(colon + 1..word.rfind('@')?)
}

/// `secrets` are in order, and do not overlap.
fn masked(text: &str, secrets: Vec<Range<usize>>) -> String {
    let mut shown = String::new();
    let mut end = 0;
    for secret in secrets {
        shown.extend([&text[end..secret.start], MASK]);
        end = secret.end;
    }
    shown + &text[end..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_insert_shows_none_of_its_values() {
        let masked = |text| with_inserted_values_masked(text, 100);
        assert_eq!(
            masked("/* a */ insert into \"t'\" VALUES (-1.5e3, 'a''b', e'c', $$d$$, $1, NULL)").unwrap(),
            "/* a */ insert into \"t'\" VALUES (-..., ..., ..., ..., $1, NULL)"
        );
        assert_eq!(
            masked("WITH v AS (SELECT 'a') INSERT INTO t TABLE v").unwrap(),
            "WITH v AS (SELECT ...) INSERT INTO t TABLE v"
        );
        assert_eq!(masked("WITH v AS (SELECT 'insert into') TABLE v"), None);
        assert_eq!(
            with_inserted_values_masked("INSERT INTO t VALUES (1, 2)", 6).unwrap(),
            "INSERT INTO t VALUES (..."
        );
    }

    #[test]
    fn only_strings_that_are_marked_as_secrets_are_masked() {
        for (text, expected) in [
            (
                "SELECT f('é', Secret_Access_Key => e'a\\'b', x => 'c')",
                Some("SELECT f('é', Secret_Access_Key => ..., x => 'c')"),
            ),
            ("UPDATE t SET \"password\" = $$a$$", Some("UPDATE t SET \"password\" = ...")),
            (
                "TABLE 's3://é:a/b@host/x?y=1&X-Amz-Signature=é'",
                Some("TABLE 's3://é:...@host/x?y=1&X-Amz-Signature=...'"),
            ),
            ("SELECT f('host=h password=a port=1')", Some("SELECT f('host=h password=... port=1')")),
            (
                "SELECT f('password = a secret=''b'' port=1')",
                Some("SELECT f('password = ... secret=''...'' port=1')"),
            ),
            ("SELECT f('{\"token\": \"a\", \"b\": 1}')", Some("SELECT f('{\"token\": ... \"b\": 1}')")),
            (
                "SELECT f({'password': 'a'}, token => ('b' || 'c'), 'd')",
                Some("SELECT f({'password': ...}, token => (... || ...), 'd')"),
            ),
            ("TABLE 'http://a@host:80/token=1/x.csv'", None),
            ("SELECT /* password = ' */ token = other FROM secret /* ' */", None),
        ] {
            assert_eq!(with_secrets_masked(text).as_deref(), expected, "{text}");
        }
    }
}
