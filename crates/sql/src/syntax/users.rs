//! `CREATE USER`, `ALTER USER` and `DROP USER`, which the library knows only in other dialects' forms.

use crossdock_protocol::Secret;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::{StatementKind, identifier};

#[derive(Clone, Debug)]
pub enum UserChange {
    Create { password: Option<Secret>, role: Option<String> },
    Alter { password: Option<Secret>, role: Option<String> },
    Drop { if_exists: bool },
}

/// `None`, with nothing consumed, if the next statement is of another kind.
pub(crate) fn parse_user_statement(parser: &mut Parser) -> Result<Option<StatementKind>, ParserError> {
    let verbs = [Keyword::CREATE, Keyword::ALTER, Keyword::DROP];
    let Some(verb) = verbs.into_iter().find(|&verb| parser.parse_keywords(&[verb, Keyword::USER])) else {
        return Ok(None);
    };
    let if_exists = verb == Keyword::DROP && parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = identifier(&parser.parse_identifier()?);
    if verb == Keyword::DROP {
        return Ok(Some(StatementKind::User { name, change: UserChange::Drop { if_exists } }));
    }
    let _ = parser.parse_keyword(Keyword::WITH);
    let (mut password, mut role) = (None, None);
    while let Some(option) = parser.parse_one_of_keywords(&[Keyword::PASSWORD, Keyword::ROLE]) {
        match (option, &parser.peek_token_ref().token) {
            (Keyword::ROLE, _) => role = Some(identifier(&parser.parse_identifier()?)),
            (_, Token::Word(_)) => {
                return Err(ParserError::ParserError("a password goes in single quotes".into()));
            }
            _ => password = Some(Secret::new(&parser.parse_literal_string()?)),
        }
    }
    let change = match verb {
        Keyword::CREATE => UserChange::Create { password, role },
        _ => UserChange::Alter { password, role },
    };
    Ok(Some(StatementKind::User { name, change }))
}
