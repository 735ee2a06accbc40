//! Rewrites patterns into the two forms that workers know: `LIKE` with a backslash for its escape
//! character, and regular expressions.

use crossdock_protocol::{ErrorKind, Result};

pub fn escape_character(escape: &str) -> Result<Option<char>> {
    let mut characters = escape.chars();
    match (characters.next(), characters.next()) {
        (character, None) => Ok(character),
        _ => Err(ErrorKind::InvalidArgument
            .with("invalid escape string")
            .with_hint("Escape string must be empty or one character.")),
    }
}

/// Each character, and whether it was escaped.
fn characters(pattern: &str, escape: Option<char>) -> Result<Vec<(char, bool)>> {
    let mut remaining = pattern.chars();
    let next = || {
        let character = remaining.next()?;
        Some(if Some(character) == escape {
            remaining.next().map(|escaped| (escaped, true))
        } else {
            Some((character, false))
        })
    };
    let characters: Option<_> = std::iter::from_fn(next).collect();
    characters.ok_or_else(|| ErrorKind::InvalidArgument.with("pattern must not end with escape character"))
}

pub fn with_backslashes(pattern: &str, escape: Option<char>) -> Result<String> {
    let spell = |(character, is_escaped)| {
        (is_escaped || character == '\\').then_some('\\').into_iter().chain([character])
    };
    Ok(characters(pattern, escape)?.into_iter().flat_map(spell).collect())
}

/// The regular expression that a `SIMILAR TO` pattern stands for.
pub fn similar_to(pattern: &str, escape: Option<char>) -> Result<String> {
    let mut expression = String::new();
    let mut in_class = false;
    for (character, is_escaped) in characters(pattern, escape)? {
        match character {
            _ if is_escaped || character == '\\' => expression.extend(['\\', character]),
            '[' | ']' => {
                in_class = character == '[';
                expression.push(character);
            }
            '%' if !in_class => expression.push_str(".*"),
            '_' if !in_class => expression.push('.'),
            '.' | '^' | '$' if !in_class => expression.extend(['\\', character]),
            _ => expression.push(character),
        }
    }
    Ok(format!("(?s)^(?:{expression})$"))
}
