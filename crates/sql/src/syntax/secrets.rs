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
pub(super) const MASK: &str = "...";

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
                let inside = secrets_in_string(without_closing_quote(&lowered[bytes.clone()]));
                secrets.extend(inside.map(|found| bytes.start + found.start..bytes.start + found.end));
                is_name
            }
            _ => false,
        };
    }
    (!secrets.is_empty()).then(|| masked(text, secrets))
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

fn without_closing_quote(literal: &str) -> &str {
    match literal.strip_suffix('$') {
        Some(rest) => rest.rsplit_once('$').map_or(rest, |(string, _tag)| string),
        None => literal.strip_suffix('\'').unwrap_or(literal),
    }
}

/// As in `s3://user:SECRET@host/path?token=SECRET`, `host=there password = 'SECRET'` and `{"password": "SECRET"}`.
/// Each format ends a value in its own way, so a named secret is taken to reach to the end.
pub(super) fn secrets_in_string(lowered: &str) -> impl Iterator<Item = Range<usize>> {
    let named = start_of_named_secret(lowered).map(|start| start..lowered.len());
    let limit = named.as_ref().map_or(lowered.len(), |named| named.start);
    let mut end = 0;
    let in_urls =
        lowered.split_inclusive(|character: char| character.is_ascii_whitespace()).filter_map(move |word| {
            let start = end;
            end += word.len();
            password_of_url(word).map(|found| start + found.start..limit.min(start + found.end))
        });
    in_urls.chain(named).filter(|found| !found.is_empty())
}

fn start_of_named_secret(lowered: &str) -> Option<usize> {
    let is_mark = |&(at, separator): &(usize, &str)| {
        let before = lowered[..at].trim_end();
        let name = before.trim_end_matches(['"', '\'', '\\']);
        // In a path it is a folder's name.
        let is_folder = || {
            name.trim_end_matches(|last: char| last.is_alphanumeric() || "_-".contains(last)).ends_with('/')
        };
        names_a_secret(name) && if separator == ":" { name != before } else { !is_folder() }
    };
    lowered.match_indices(['=', ':']).find(is_mark).map(|(at, _)| at + 1)
}

/// A key for S3 may itself hold slashes, so it is taken to reach to the last `@`.
fn password_of_url(word: &str) -> Option<Range<usize>> {
    let user = word.find("://")? + "://".len();
    let colon = user + word[user..].find([':', '/', '?'])?;
    let rest = word[colon..].strip_prefix(':')?;
    let has_port = rest.split(['/', '?', ';']).next().is_some_and(|port| port.parse::<u16>().is_ok());
    let rest = if has_port { rest.split(['?', ';']).next()? } else { rest };
    Some(colon + 1..colon + 1 + rest.rfind('@')?)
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
            ("SELECT f('host=h password=a port=1')", Some("SELECT f('host=h password=...')")),
            ("SELECT 'user=u,password=a b&c;d', 'e'", Some("SELECT 'user=u,password=...', 'e'")),
            ("SELECT $x$token=a$b$x$, 'pg://u:a&b?c;d@h'", Some("SELECT $x$token=...$x$, 'pg://u:...@h'")),
            ("SELECT 'http://host:80/?mail=a@b', 'password: ask', 'token='", None),
            ("SELECT f('password = a secret=''b'' port=1')", Some("SELECT f('password =...')")),
            ("SELECT f('{\"token\": \"a\", \"b\": 1}')", Some("SELECT f('{\"token\":...')")),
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
