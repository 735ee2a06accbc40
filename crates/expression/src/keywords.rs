//! The words that cannot name a column or a table unless they are quoted. They are PostgreSQL's, so
//! words that only our extensions use, such as `QUALIFY` and `ASOF`, remain names.

use std::collections::HashSet;
use std::sync::LazyLock;

const RESERVED: &str = "all analyse analyze and any array as asc asymmetric both case cast check collate column \
    constraint create current_catalog current_date current_role current_time current_timestamp current_user \
    default deferrable desc distinct do else end except false fetch for foreign from grant group having in \
    initially intersect into lateral leading limit localtime localtimestamp not null offset on only or order \
    placing primary references returning select session_user some symmetric table then to trailing true union \
    unique user using variadic when where window with";

/// These can still name a function, as in `left('text', 1)`.
const FUNCTION_NAMES: &str = "authorization binary collation concurrently cross current_schema freeze full ilike \
    inner is isnull join left like natural notnull outer overlaps right similar tablesample verbose";

/// These can be a column's alias only after `AS`.
const NEEDING_AS: &str = "array as create except fetch for from grant group having intersect into limit offset on \
    order returning to union where window with";

/// These can name a column, but PostgreSQL quotes them all the same.
const COLUMN_NAMES: &str = "between bigint bit boolean char character coalesce dec decimal exists extract float \
    greatest grouping inout int integer interval least national nchar none normalize nullif numeric out overlay \
    position precision real row setof smallint substring time timestamp treat trim values varchar";

pub fn is_quoted_in_output(word: &str) -> bool {
    is_reserved(word) || is_among(COLUMN_NAMES, word)
}

fn is_among(words: &str, word: &str) -> bool {
    words.split(' ').any(|keyword| keyword.eq_ignore_ascii_case(word))
}

pub fn is_reserved(word: &str) -> bool {
    static WORDS: LazyLock<HashSet<&str>> =
        LazyLock::new(|| RESERVED.split(' ').chain(FUNCTION_NAMES.split(' ')).collect());
    WORDS.contains(word.to_ascii_lowercase().as_str())
}

pub fn is_function_name(word: &str) -> bool {
    is_among(FUNCTION_NAMES, word)
}

pub fn needs_as(word: &str) -> bool {
    is_among(NEEDING_AS, word)
}
