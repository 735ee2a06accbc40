//! `LIKE`, `SIMILAR TO` and `~`, against one pattern or against `ANY` or `ALL` of several.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression};
use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::{self, Expr};

use super::Binder;
use super::predicates::negated_if;

use crate::sugar::subqueries;
use crate::tree::{Node, Operator, Output, scalar};
use crate::typing::{self, TEXT, calls::scalar_call, operators, strings};

#[derive(Clone, Copy)]
pub struct Matching<'a> {
    pub language: Language,
    pub ignore_case: bool,
    pub negated: bool,
    pub escape: Option<&'a Expr>,
}

#[derive(Clone, Copy)]
pub enum Language {
    Like,
    Similar,
    Regular,
}

impl Matching<'_> {
    pub fn of(operator: &ast::BinaryOperator) -> Option<Self> {
        use ast::BinaryOperator::*;
        let language = match operator {
            PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch => Language::Regular,
            PGLikeMatch | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch => Language::Like,
            _ => return None,
        };
        let symbol = operator.to_string();
        Some(Self {
            language,
            ignore_case: symbol.ends_with('*'),
            negated: symbol.starts_with('!'),
            escape: None,
        })
    }
}

impl Binder<'_> {
    pub(super) fn matches(&mut self, text: &Expr, matching: Matching, pattern: &Expr) -> Result<Expression> {
        let (text, pattern) = (self.value(text)?, self.value(pattern)?);
        self.matches_value(text, matching, pattern)
    }

    pub(super) fn matches_all(&mut self, text: &Expr, matching: Matching, list: &Expr) -> Result<Expression> {
        self.matches_any(text, Matching { negated: !matching.negated, ..matching }, list).map(scalar::not)
    }

    pub(super) fn matches_any(
        &mut self,
        text: &Expr,
        matching: Matching,
        mut list: &Expr,
    ) -> Result<Expression> {
        while let Expr::Nested(inner) = list {
            list = inner;
        }
        let text = self.repeatable_row(text)?.remove(0);
        let patterns = match list {
            Expr::Array(array) => self.values(&array.elem)?,
            Expr::Subquery(query) => {
                let patterns = self.query(query)?.output;
                return self.matches_any_row(text, matching, patterns);
            }
            _ => {
                let list = typing::convert(self.value(list)?, &typing::list_of(TEXT))?;
                let Some(patterns) = typing::arrays::constant_elements(&list)? else {
                    return self.matches_any_element(text, matching, list);
                };
                patterns
            }
        };
        let found = patterns.into_iter().map(|pattern| self.matches_value(text.clone(), matching, pattern));
        found.collect::<Result<Vec<_>>>().map(scalar::any)
    }

    fn matches_any_element(
        &mut self,
        text: Expression,
        matching: Matching,
        list: Expression,
    ) -> Result<Expression> {
        let (tree, pending) = self.tree_and_pending();
        let (pattern, list) = (tree.columns.add(TEXT), pending.once(&mut tree.columns, list));
        let node = Node::default().under(Operator::Unnest(vec![(pattern, list.clone())]));
        let found = self.matches_any_row(text, matching, Output { node, columns: vec![pattern] })?;
        Ok(scalar::when(scalar::is_null(list), scalar::null(&DataType::Boolean), found))
    }

    /// `true = ANY (SELECT text LIKE pattern FROM patterns)`.
    fn matches_any_row(
        &mut self,
        text: Expression,
        matching: Matching,
        patterns: Output,
    ) -> Result<Expression> {
        let [pattern] = patterns.columns[..] else {
            return Err(ErrorKind::Syntax.with("subquery has too many columns"));
        };
        let found = self.matches_value(text, matching, self.tree.columns.value(pattern))?;
        let (tree, pending) = self.tree_and_pending();
        let outcomes = tree.columns.project(patterns.node, [found]);
        subqueries::any(tree, pending, vec![scalar::boolean(true)], BinaryOperator::Equal, outcomes)
    }

    fn matches_value(
        &mut self,
        text: Expression,
        matching: Matching,
        pattern: Expression,
    ) -> Result<Expression> {
        let escape = matching.escape.map(|escape| self.value(escape)).transpose()?;
        let found = match (matching.language, escape) {
            (Language::Like, None) => operators::like(text, pattern, matching.ignore_case),
            (Language::Like, Some(escape)) => operators::like(
                text,
                scalar_call("like_escape", vec![pattern, escape])?,
                matching.ignore_case,
            ),
            (Language::Similar, escape) => {
                let pattern =
                    scalar_call("similar_to_escape", vec![pattern, escape.unwrap_or(scalar::text("\\"))])?;
                scalar_call("regexp_like", vec![strings::with_padding(text), pattern])
            }
            (Language::Regular, _) => {
                let flags = matching.ignore_case.then(|| scalar::text("i"));
                scalar_call(
                    "regexp_like",
                    [strings::with_padding(text), pattern].into_iter().chain(flags).collect(),
                )
            }
        };
        Ok(negated_if(matching.negated, found?))
    }
}
