//! Finds where statements end, minding quotes and comments.

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, Tokenizer};

/// The statements that end in a semicolon, without it, and then any unfinished one.
pub(super) fn split(text: &str) -> (Vec<&str>, Option<&str>) {
    let mut tokens = Vec::new();
    let is_whole =
        Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location_into_buf(&mut tokens).is_ok();
    let mut offsets = Offsets::new(text);
    let (mut statements, mut start, mut end) = (Vec::new(), None, 0);
    for token in tokens {
        match token.token {
            Token::Whitespace(_) => {}
            Token::SemiColon => {
                end = offsets.of(token.span.start) + 1;
                statements.extend(start.take().map(|start| text[start..end - 1].trim_end()));
            }
            _ => drop(start.get_or_insert_with(|| offsets.of(token.span.start))),
        }
    }
    (statements, start.or((!is_whole).then_some(end)).map(|start| text[start..].trim()))
}

/// Turns the tokenizer's lines and columns, given in rising order, into byte offsets.
struct Offsets<'a> {
    characters: std::str::CharIndices<'a>,
    at: Location,
}

impl<'a> Offsets<'a> {
    fn new(text: &'a str) -> Self {
        Self { characters: text.char_indices(), at: Location::new(1, 1) }
    }

    fn of(&mut self, location: Location) -> usize {
        while self.at < location
            && let Some((_, character)) = self.characters.next()
        {
            let Location { line, column } = self.at;
            self.at =
                if character == '\n' { Location::new(line + 1, 1) } else { Location::new(line, column + 1) };
        }
        self.characters.offset()
    }
}
