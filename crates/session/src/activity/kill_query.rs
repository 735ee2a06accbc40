//! Trino's `CALL system.runtime.kill_query(query_id => '...', message => '...')`.

use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};
use crossdock_sql::{identifier, name_parts};

use crate::{Outcome, Session};

impl Session {
    /// `None` if it calls another procedure. The id is one that Trino's protocol has given out, or a query's.
    pub(crate) async fn kill_query(&self, call: &ast::Function) -> Option<Result<Outcome>> {
        if name_parts(&call.name) != ["system", "runtime", "kill_query"] {
            return None;
        }
        let kill = async {
            let id =
                query_id(call).ok_or_else(|| ErrorKind::InvalidArgument.with("query_id must be a string"))?;
            let mut sessions = self.database.backends().visible_to(&self.user).into_iter();
            match sessions.find(|session| session.status.lock().statement_id.as_ref() == Some(&id)) {
                Some(session) => self.database.cancel_statement(&self.user, &session).await?,
                None => {
                    let unknown = || ErrorKind::UndefinedObject.with(format!("query {id} is not running"));
                    if !self.database.cancel(&self.user, id.parse().map_err(|_| unknown())?).await? {
                        return Err(unknown());
                    }
                }
            }
            Outcome::done("CALL")
        };
        Some(kill.await)
    }
}

fn query_id(call: &ast::Function) -> Option<String> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let argument = list.args.iter().find_map(|argument| match argument {
        FunctionArg::Unnamed(value) => Some(value),
        FunctionArg::Named { name, arg, .. }
        | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => {
            (identifier(name) == "query_id").then_some(arg)
        }
        FunctionArg::ExprNamed { .. } => None,
    });
    let FunctionArgExpr::Expr(ast::Expr::Value(literal)) = argument? else { return None };
    literal.value.clone().into_string()
}
