//! Clauses that PostgreSQL has and sqlparser lacks. A statement that has one is refused by the
//! clause's name, so that its writer does not look for a mistake in it.

use freshet_types::SqlError;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

/// Each clause's name, and the runs of tokens by which it is known.
const CLAUSES: [(&str, &[&str]); 11] = [
    ("EXCLUDE in a window frame", &["exclude current row", "exclude group", "exclude ties", "exclude no others"]),
    ("SEARCH in a recursive query", &[") search depth first", ") search breadth first"]),
    ("CYCLE in a recursive query", &[") cycle"]),
    ("ROWS FROM", &["rows from ("]),
    ("expanding a value with .*", &[") . *"]),
    ("GROUPING SETS within GROUPING SETS", &["sets ( grouping sets"]),
    ("GROUP BY ALL", &["group by all"]),
    ("JSON_TABLE", &["json_table ("]),
    ("a comment that touches an operator", &["<op-and-comment>"]),
    ("COLLATION FOR", &["collation for ("]),
    ("this operator before ANY or ALL", &["<op> any (", "<op> all (", "<op> some ("]),
];

/// The refusal of the first such clause in `statement`, which the parser has failed to read with `error`.
pub fn refusal(statement: &str, error: &SqlError) -> Option<SqlError> {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, statement).tokenize().ok()?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let occurs = |run: &&str| {
        let wanted = Vec::from_iter(run.split(' '));
        tokens.windows(wanted.len()).any(|found| found.iter().zip(&wanted).all(|(token, text)| is(token, text)))
    };
    let stops_at = |tail: &str| {
        error.message.to_ascii_lowercase().ends_with(&format!("\"{tail}\"")) && occurs(&&*format!(") {tail}"))
    };
    if occurs(&"( ( select") && ["union", "intersect", "except", "order", "limit", "offset"].into_iter().any(stops_at) {
        return Some(SqlError::unsupported("a subquery that is a value, and begins with a query in parentheses,"));
    }
    CLAUSES.iter().find(|(_, runs)| runs.iter().any(occurs)).map(|(name, _)| SqlError::unsupported(name))
}

/// The refusal of a `statement` that cannot be split into tokens, if it spells a byte beyond ASCII, as in `E'\xc3\xb6'`.
pub fn refusal_of_bytes(statement: &str) -> Option<SqlError> {
    let is_high_byte = |escape: &[u8]| match *escape {
        [b'\\', b'x', b'8' | b'9' | b'a'..=b'f' | b'A'..=b'F', low] => low.is_ascii_hexdigit(),
        _ => matches!(escape, [b'\\', b'2' | b'3', b'0'..=b'7', b'0'..=b'7']),
    };
    let hint = "Write the character itself, or its code point as \\uXXXX.";
    statement
        .as_bytes()
        .windows(4)
        .any(is_high_byte)
        .then(|| SqlError::unsupported("an escape for a byte beyond ASCII").with_hint(hint))
}

fn is(token: &Token, text: &str) -> bool {
    match (token, text) {
        (Token::CustomBinaryOperator(symbol), "<op-and-comment>") => symbol.contains("/*") || symbol.contains("--"),
        (_, "<op>") => {
            let symbol = token.to_string();
            let is_parsed = ["=", "<>", "!=", "<", "<=", ">", ">=", "~", "~*", "~~", "~~*"];
            symbol.chars().all(|it| "+-*/<>=~!@#%^&|`?".contains(it))
                && !is_parsed.contains(&symbol.trim_start_matches('!'))
        }
        (Token::Word(word), _) => word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text),
        (Token::LParen, "(") | (Token::RParen, ")") | (Token::Period, ".") | (Token::Mul, "*") => true,
        _ => false,
    }
}
