//! Clauses that PostgreSQL has and sqlparser lacks. A statement that has one is refused by the
//! clause's name, so that its writer does not look for a mistake in it.

use freshet_types::SqlError;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer};

/// Each clause's name, and the runs of tokens by which it is known.
const CLAUSES: [(&str, &[&str]); 9] = [
    ("EXCLUDE in a window frame", &["exclude current row", "exclude group", "exclude ties", "exclude no others"]),
    ("SEARCH in a recursive query", &[") search depth first", ") search breadth first"]),
    ("CYCLE in a recursive query", &[") cycle"]),
    ("ROWS FROM", &["rows from ("]),
    ("expanding a value with .*", &[") . *"]),
    ("GROUPING SETS within GROUPING SETS", &["sets ( grouping sets"]),
    ("GROUP BY ALL", &["group by all"]),
    ("JSON_TABLE", &["json_table ("]),
    ("this operator before ANY or ALL", &["<op> any (", "<op> all (", "<op> some ("]),
];

/// The refusal of the first such clause in `statement`, which the parser has failed to read.
pub fn refusal(statement: &str) -> Option<SqlError> {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, statement).tokenize().ok()?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let occurs = |run: &&str| {
        let wanted = Vec::from_iter(run.split(' '));
        tokens.windows(wanted.len()).any(|found| found.iter().zip(&wanted).all(|(token, text)| is(token, text)))
    };
    CLAUSES.iter().find(|(_, runs)| runs.iter().any(occurs)).map(|(name, _)| SqlError::unsupported(name))
}

fn is(token: &Token, text: &str) -> bool {
    match (token, text) {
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
