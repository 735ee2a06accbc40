//! A statement's text without its literals, any of which may be a secret or a value that is later erased.

use std::ops::Range;

use sqlparser::tokenizer::Token;

use super::lexer;
use super::secrets::{MASK, secrets_in_string};

const MASKED_COMMENT: &str = " /* ... */ ";

#[derive(Default)]
pub struct Masked {
    pub text: String,
    pub has_literals: bool,
    pub is_insert: bool,
    pub is_submission: bool,
}

/// What has come before a token.
#[derive(Default)]
struct Place<'a> {
    previous: [&'a str; 2],
    /// For each open parenthesis: whether it holds a statement's clauses, and not a function's arguments.
    is_in_clauses: Vec<bool>,
}

impl<'a> Place<'a> {
    fn pass(&mut self, written: &'a str) {
        match written {
            "(" => self.is_in_clauses.push(false),
            ")" => drop(self.is_in_clauses.pop()),
            _ if is_one_of(written, &["select", "table", "copy", "update", "delete", "merge"]) => {
                self.is_in_clauses.pop();
                self.is_in_clauses.push(true);
            }
            _ => {}
        }
        self.previous = [self.previous[1], written];
    }

    /// Whether the next token is the first of a clause with one of these keywords.
    fn begins_clause(&self, keywords: &[&str]) -> bool {
        self.is_in_clauses.last() == Some(&true)
            && is_one_of(self.previous[1], keywords)
            && !is_one_of(self.previous[0], &["distinct", "similar"])
    }

    fn cannot_take_a_string(&self) -> bool {
        self.begins_clause(&["from", "join", "table", "update", "using", "copy"])
            || is_one_of(self.previous[1], &[".", "into", "view", "exists"])
    }
}

/// Only the strings that name a job, a query, or files that are read or exported are kept.
/// It reads no more tokens than would fill `enough_bytes`, and cuts the text there.
pub fn with_literals_masked(text: &str, enough_bytes: usize) -> Masked {
    let mut masked = Masked::default();
    let mut place = Place::default();
    let mut end = 0;
    for (number, (token, bytes)) in lexer::tokens_with_bytes(text).enumerate() {
        if number >= enough_bytes {
            return Masked { has_literals: true, ..masked };
        }
        let written = &text[bytes.clone()];
        let previous = place.previous;
        let is_string = !matches!(token, Token::Word(_)) && written.ends_with(['\'', '$']);
        let is_id = number == 2
            && is_one_of(previous[0], &["submit", "show", "cancel", "resume"])
            && is_one_of(previous[1], &["job", "query"])
            || number == 3 && is_one_of(previous[0], &["for"]) && is_one_of(previous[1], &["job"]);
        let names_files = place.begins_clause(&["from", "join", "table", "to", "using", "location"]);
        let is_literal = is_string && !is_id && !names_files || matches!(token, Token::Number(..));
        masked.text.extend([comments(&text[end..bytes.start]), if is_literal { MASK } else { written }]);
        masked.has_literals |= is_literal;
        masked.is_insert |= is_one_of(previous[1], &["insert"]) && is_one_of(written, &["into", "overwrite"]);
        masked.is_submission |= is_one_of(previous[1], &["submit"]) && is_one_of(written, &["job"]);
        place.pass(written);
        end = bytes.end;
    }
    masked.text += comments(&text[end..]);
    masked
}

/// Masks the quoted names that may have been meant as strings, which are all but tables and the parts of dotted names.
/// Comments that hold a double quote go too, as does a name that is cut short.
pub fn with_quoted_names_masked(text: &str) -> String {
    let between =
        |bytes: Range<usize>| Some(&text[bytes]).filter(|it| !it.contains('"')).unwrap_or(MASKED_COMMENT);
    let (mut masked, mut end) = (String::new(), 0);
    let mut place = Place::default();
    for (token, bytes) in lexer::tokens_with_bytes(text) {
        let is_quoted_name = matches!(token, Token::Word(word) if word.quote_style == Some('"'));
        let written = &text[bytes.clone()];
        let is_masked =
            is_quoted_name && !place.cannot_take_a_string() && !text[bytes.end..].starts_with('.');
        masked.extend([between(end..bytes.start), if is_masked { "\"...\"" } else { written }]);
        place.pass(written);
        end = bytes.end;
    }
    masked + between(end..text.len())
}

fn is_one_of(written: &str, keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| written.eq_ignore_ascii_case(keyword))
}

/// Tools tag their statements with comments, so those stay unless they hold a string or a marked secret.
fn comments(between_tokens: &str) -> &str {
    let may_hold_a_value = between_tokens.contains(['\'', '$'])
        || between_tokens.len() > 1
            && secrets_in_string(&between_tokens.to_ascii_lowercase()).next().is_some();
    if may_hold_a_value { MASKED_COMMENT } else { between_tokens }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_in_comments_and_strings_do_not_hide_a_quoted_name() {
        for (text, expected) in [
            (r#"SELECT a /* 5" */ = "b""c" -- tag"#, r#"SELECT a /* ... */ = "..." -- tag"#),
            (r#"SELECT FROM '/5"' WHERE "b""#, r#"SELECT FROM '/5"' WHERE "...""#),
            (r#"SELECT U&"a" UESCAPE '!', U&"b" FROM t"#, r#"SELECT "...", "..." FROM t"#),
            (
                r#"UPDATE "t" SET a = "b" FROM "s"."u" WHERE u."c""#,
                r#"UPDATE "t" SET a = "..." FROM "s"."u" WHERE u."c""#,
            ),
            (
                r#"SELECT trim(FROM "a") IS DISTINCT FROM "b""#,
                r#"SELECT trim(FROM "...") IS DISTINCT FROM "...""#,
            ),
            (r#"SELECT "a", "cut sho"#, r#"SELECT "...", /* ... */ "#),
        ] {
            assert_eq!(with_quoted_names_masked(text), expected);
        }
    }

    #[test]
    fn only_names_and_tags_are_left() {
        for (text, expected) in [
            (
                "/* a */ insert into \"t'\" VALUES (-1.5e3, 'a''b', e'c', $$d$$, $1, NULL)",
                "/* a */ insert into \"t'\" VALUES (-..., ..., ..., ..., $1, NULL)",
            ),
            ("DELETE FROM t WHERE a = 7 -- or b = 'c'", "DELETE FROM t WHERE a = ... /* ... */ "),
            ("SELECT job 'a' /* password=b */, e'c'", "SELECT job ... /* ... */ , ..."),
            (
                "SUBMIT JOB 'j' AS COPY (SELECT 's3://a') TO 's3://b/'",
                "SUBMIT JOB 'j' AS COPY (SELECT ...) TO 's3://b/'",
            ),
            ("SELECT trim(both FROM '/a') FROM '/b'", "SELECT trim(both FROM ...) FROM '/b'"),
            ("SET a TO 's3://b'", "SET a TO ..."),
            ("WAIT FOR JOB 'j' -- tag", "WAIT FOR JOB 'j' -- tag"),
            ("SELECT 'cut sho", "SELECT /* ... */ "),
        ] {
            assert_eq!(with_literals_masked(text, 100).text, expected);
        }
        assert_eq!(with_literals_masked("INSERT INTO t VALUES (1, 2)", 6).text, "INSERT INTO t VALUES (...");
        assert!(with_literals_masked("WITH v AS (SELECT 'a') INSERT INTO t TABLE v", 100).is_insert);
        assert!(!with_literals_masked("WITH v AS (SELECT 'insert into') TABLE v", 100).is_insert);
    }
}
