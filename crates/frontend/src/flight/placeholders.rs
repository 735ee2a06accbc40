//! JDBC's `?` for a parameter. Its Flight SQL driver sends a statement as it was written.

/// `sql`, with `$1`, `$2` and so on for the question marks that are not in quotes or comments.
pub fn numbered(sql: &str) -> String {
    let mut numbered = String::new();
    let mut count = 0;
    let mut rest = sql;
    while let Some(first) = rest.chars().next() {
        let enclosed = [("'", "'"), ("\"", "\""), ("--", "\n"), ("/*", "*/"), ("$$", "$$")]
            .into_iter()
            .find_map(|(open, close)| {
                let inside = rest.strip_prefix(open)?;
                Some(inside.find(close).map_or(rest.len(), |length| open.len() + length + close.len()))
            });
        let (token, after) = rest.split_at(enclosed.unwrap_or(first.len_utf8()));
        if token == "?" {
            count += 1;
            numbered += &format!(" ${count} ");
        } else {
            numbered += token;
        }
        rest = after;
    }
    numbered
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_bare_question_marks_are_numbered() {
        let sql = "SELECT 'é?''?', \"?\" /* ? */ FROM t WHERE a>? -- ?\nAND b=?";
        assert_eq!(
            super::numbered(sql),
            "SELECT 'é?''?', \"?\" /* ? */ FROM t WHERE a> $1  -- ?\nAND b= $2 "
        );
    }
}
