//! `CREATE USER`, `ALTER USER` and `DROP USER`, and the same of a `ROLE`, which the library knows only in other dialects' forms.

use crossdock_protocol::Secret;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::{StatementKind, identifier};

#[derive(Clone, Debug)]
pub enum UserChange {
    /// A group is what `CREATE ROLE` makes. It differs only in starting with no rights.
    Create {
        password: Option<Secret>,
        role: Option<String>,
        is_group: bool,
    },
    Alter {
        password: Option<Secret>,
        role: Option<String>,
    },
    /// `SET name = value`, or with no value, `RESET name`.
    Limit {
        name: String,
        value: Option<u64>,
    },
    /// `SET dialect = 'name'`, or with no name, `RESET dialect`.
    Dialect(Option<String>),
    Drop {
        if_exists: bool,
    },
}

/// What a grant of roles gives, and to whom.
#[derive(Clone, Copy, Debug)]
pub enum MembershipKind {
    Members,
    /// `TO DIRECTORY GROUP`: the people of those groups become members.
    DirectoryGroups,
    /// `IMPERSONATE ON ROLE`: the grantees may act for the roles' members.
    Impersonators,
}

/// `None`, with nothing consumed, if the next statement is of another kind.
pub(crate) fn parse_user_statement(parser: &mut Parser) -> Result<Option<StatementKind>, ParserError> {
    let verbs = [Keyword::CREATE, Keyword::ALTER, Keyword::DROP];
    let mut openings = verbs.into_iter().flat_map(|verb| [[verb, Keyword::USER], [verb, Keyword::ROLE]]);
    let Some([verb, noun]) = openings.find(|opening| parser.parse_keywords(opening)) else {
        return Ok(None);
    };
    let if_exists = verb == Keyword::DROP && parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let name = identifier(&parser.parse_identifier()?);
    if verb == Keyword::DROP {
        return Ok(Some(StatementKind::User { name, change: UserChange::Drop { if_exists } }));
    }
    if verb == Keyword::ALTER
        && let Some(change) = parse_limit(parser)?
    {
        return Ok(Some(StatementKind::User { name, change }));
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
        Keyword::CREATE => UserChange::Create { password, role, is_group: noun == Keyword::ROLE },
        _ => UserChange::Alter { password, role },
    };
    Ok(Some(StatementKind::User { name, change }))
}

fn parse_limit(parser: &mut Parser) -> Result<Option<UserChange>, ParserError> {
    let Some(verb) = parser.parse_one_of_keywords(&[Keyword::SET, Keyword::RESET]) else { return Ok(None) };
    let name = identifier(&parser.parse_identifier()?);
    if verb == Keyword::RESET && name == "dialect" {
        return Ok(Some(UserChange::Dialect(None)));
    }
    if verb == Keyword::RESET {
        return Ok(Some(UserChange::Limit { name, value: None }));
    }
    if !parser.parse_keyword(Keyword::TO) {
        parser.expect_token(&Token::Eq)?;
    }
    if name == "dialect" {
        return Ok(Some(UserChange::Dialect(Some(parser.parse_literal_string()?))));
    }
    Ok(Some(UserChange::Limit { name, value: Some(parser.parse_literal_uint()?) }))
}
