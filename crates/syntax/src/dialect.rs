//! Where sqlparser's reading of PostgreSQL is not PostgreSQL's own. Left alone, it would refuse some of
//! these spellings, and take others for an alias.

use std::collections::BTreeMap;

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast::{DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectNamePart};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};

use crate::error::syntax_error;

/// The name that an argument is given for the `VARIADIC` before it.
pub const SPREAD_ARGUMENT: &str = "VARIADIC argument";

/// What PostgreSQL can create, alter and drop, and sqlparser cannot always read.
const OTHER_OBJECTS: [&str; 24] = [
    "AGGREGATE",
    "CAST",
    "COLLATION",
    "DATABASE",
    "DOMAIN",
    "EXTENSION",
    "FOREIGN",
    "FUNCTION",
    "INDEX",
    "OPERATOR",
    "POLICY",
    "PROCEDURE",
    "PUBLICATION",
    "ROLE",
    "RULE",
    "SCHEMA",
    "SEQUENCE",
    "STATISTICS",
    "SUBSCRIPTION",
    "SYSTEM",
    "TABLESPACE",
    "TRIGGER",
    "TYPE",
    "VIEW",
];

/// They mean nothing to PostgreSQL, and the parser would give them their meaning where a name or an alias stands.
const FOREIGN_WORDS: [Keyword; 23] = {
    use Keyword::*;
    [
        ANTI,
        ASOF,
        CONNECT,
        DISTRIBUTE,
        DIV,
        GLOB,
        MATCH_CONDITION,
        MATCH_RECOGNIZE,
        MEMBER,
        MINUS,
        OPEN,
        OUTPUT,
        PIVOT,
        PREWHERE,
        QUALIFY,
        REGEXP,
        RLIKE,
        SEMI,
        SETTINGS,
        SORT,
        TOP,
        UNPIVOT,
        XOR,
    ]
};

/// - `FOR NO KEY UPDATE` becomes `FOR UPDATE`, and `FOR KEY SHARE` becomes `FOR SHARE`. The weaker locks
///   exist for the sake of foreign keys.
/// - `ONLY t`, where a table is read or updated, becomes `ONLY.t`.
/// - `trim(LEADING FROM x)` is given the space that it trims.
/// - `SELECT x ON CONFLICT`, in which the parser takes ON for an alias, is given a `WHERE true`.
/// - `x>-1` becomes `x > -1`.
/// - [Other databases' keywords](FOREIGN_WORDS) are names like any other.
/// - `LIMIT ALL`, which the parser drops although it keeps conditions out of a subquery, becomes `LIMIT NULL`.
/// - `ROLLUP ((a + 1) * 2)`, in which the parser takes `(a + 1)` for a list of keys, becomes `ROLLUP (((a + 1) * 2))`.
/// - `x <@ ANY (a)`, which the parser refuses, becomes [`x <@ "ANY of"(a)`](quantified_operand).
/// - `x ISNULL` becomes `x IS NULL`.
/// - `f(a := 1)` becomes `f(a => 1)`, and `f(VARIADIC a)` [names its argument](SPREAD_ARGUMENT).
/// - `x::text COLLATE c`, which the parser cannot read, becomes [`x::text::"COLLATE".c`](as_collate).
pub fn respell(tokens: &mut Vec<TokenWithSpan>) -> SqlResult<()> {
    refuse_other_bases(tokens)?;
    refuse_junk_after_numbers(tokens)?;
    refuse_interval_precision(tokens)?;
    let (mut last_keyword, mut after_string, mut null_tests) = (Keyword::NoKeyword, false, Vec::new());
    let (mut has_from, mut awaits_table, mut after_only) = (false, false, false);
    for (index, TokenWithSpan { token, .. }) in tokens.iter_mut().enumerate() {
        let keyword = match token {
            Token::Whitespace(_) if std::mem::take(&mut after_only) => {
                (*token, last_keyword) = (Token::Period, Keyword::AS);
                continue;
            }
            Token::Whitespace(_) => continue,
            Token::SingleQuotedString(_) if after_string => {
                return Err(SqlError::unsupported("a string in several parts").with_hint("Join the parts with ||."));
            }
            // The parser takes it for `=`. If PostgreSQL has such an operator, a user has made it.
            Token::DoubleEq => return Err(SqlError::unsupported("operator ==")),
            Token::UnicodeStringLiteral(text) if text.contains('\0') => {
                return Err(syntax_error("invalid Unicode escape value"));
            }
            Token::Word(word) => {
                let is_name = word.quote_style.is_some() || last_keyword == Keyword::AS;
                if !is_name && word.value.eq_ignore_ascii_case("isnull") {
                    null_tests.push(index);
                }
                if FOREIGN_WORDS.contains(&word.keyword) || word.keyword == Keyword::GLOBAL && has_from {
                    word.keyword = Keyword::NoKeyword;
                }
                word.keyword
            }
            // What follows is a name, as after AS.
            Token::Period => Keyword::AS,
            _ => Keyword::NoKeyword,
        };
        after_string = matches!(token, Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_));
        has_from |= keyword == Keyword::FROM;
        after_only = awaits_table && keyword == Keyword::ONLY;
        awaits_table = matches!(keyword, Keyword::FROM | Keyword::JOIN | Keyword::UPDATE)
            || has_from && matches!(token, Token::Comma | Token::LParen);
        last_keyword = keyword;
    }
    if !null_tests.is_empty() {
        *tokens = spell_out_null_tests(std::mem::take(tokens), &null_tests);
    }
    split_off_signs(tokens);
    respell_locks(tokens);
    end_select_before_conflict(tokens);
    respell_collate(tokens);
    respell_qualified_any(tokens);
    respell_quantifiers(tokens);
    respell_trim(tokens);
    respell_limit_all(tokens);
    enclose_grouping_keys(tokens);
    respell_arguments(tokens);
    Ok(())
}

/// The keyword that a token is, if any.
pub(super) fn keyword_of(it: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &it.token { word.keyword } else { Keyword::NoKeyword }
}

/// The places of the tokens from `start` on, but for spaces and comments.
pub(super) fn visible(tokens: &[TokenWithSpan], start: usize) -> impl Iterator<Item = usize> {
    (start..tokens.len()).filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_)))
}

/// An operator ends in a sign only if it has a character that standard SQL has in none.
fn split_off_signs(tokens: &mut Vec<TokenWithSpan>) {
    let parts = |it: &TokenWithSpan| {
        let Token::CustomBinaryOperator(symbol) = &it.token else { return None };
        let is_standard = symbol.chars().all(|letter| "+-*/<>=".contains(letter));
        let has_comment = symbol.contains("--") || symbol.contains("/*");
        let head = symbol.trim_end_matches(['+', '-']);
        (is_standard && !has_comment && head.len() < symbol.len()).then_some(())?;
        let mut parts = Tokenizer::new(&PostgreSqlDialect {}, head).tokenize().ok()?;
        parts.extend(symbol[head.len()..].chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus }));
        Some(Vec::from_iter(parts.into_iter().map(|part| TokenWithSpan::new(part, it.span))))
    };
    if tokens.iter().any(|it| parts(it).is_some()) {
        *tokens = std::mem::take(tokens).into_iter().flat_map(|it| parts(&it).unwrap_or_else(|| vec![it])).collect();
    }
}

fn respell_locks(tokens: &mut [TokenWithSpan]) {
    use Keyword::{FOR, KEY, NO, SHARE, UPDATE};
    for start in 0..tokens.len() {
        if keyword_of(&tokens[start]) == FOR {
            let places: Vec<_> = visible(tokens, start + 1).take(3).collect();
            let dropped = match Vec::from_iter(places.iter().map(|&at| keyword_of(&tokens[at])))[..] {
                [NO, KEY, UPDATE] => 2,
                [KEY, SHARE, ..] => 1,
                _ => 0,
            };
            places[..dropped].iter().for_each(|&at| tokens[at].token = Token::Whitespace(Whitespace::Space));
        }
    }
}

fn end_select_before_conflict(tokens: &mut Vec<TokenWithSpan>) {
    use Keyword::*;
    let (mut depth, mut is_in_list, mut last, mut end) = (0, false, (NoKeyword, 0), None);
    for at in visible(tokens, 0) {
        let keyword = match tokens[at].token {
            Token::LParen | Token::RParen => {
                depth += if tokens[at].token == Token::LParen { 1 } else { -1 };
                NoKeyword
            }
            _ if depth > 0 => NoKeyword,
            Token::Period => AS,
            _ if last.0 == AS => NoKeyword,
            _ => keyword_of(&tokens[at]),
        };
        match (last.0, keyword) {
            (_, SELECT) => is_in_list = true,
            (DISTINCT, FROM) => {}
            (_, FROM | WHERE | BY | HAVING | WINDOW | LIMIT | OFFSET | FETCH | UNION | INTERSECT | EXCEPT) => {
                is_in_list = false
            }
            (ON, CONFLICT) if is_in_list => end = end.or(Some(last.1)),
            _ => {}
        }
        last = (keyword, at);
    }
    if let Some(end) = end {
        let span = tokens[end].span;
        tokens.splice(end..end, ["WHERE", "TRUE"].map(|word| TokenWithSpan::new(Token::make_keyword(word), span)));
    }
}

/// The parser takes no qualified operator before ANY, and pg_dump writes `OPERATOR(pg_catalog.=) ANY (array[…])`.
fn respell_qualified_any(tokens: &mut [TokenWithSpan]) {
    const SPELLING: [&str; 10] = ["operator", "(", "pg_catalog", ".", "=", ")", "any", "(", "array", "["];
    for start in 0..tokens.len() {
        if !matches!(&tokens[start].token, Token::Word(word) if word.keyword == Keyword::OPERATOR) {
            continue;
        }
        let places: Vec<_> = visible(tokens, start).take(SPELLING.len()).collect();
        if places.iter().map(|&at| tokens[at].token.to_string().to_lowercase()).eq(SPELLING) {
            [0, 1, 2, 3, 5]
                .into_iter()
                .for_each(|part| tokens[places[part]].token = Token::Whitespace(Whitespace::Space));
        }
    }
}

const QUANTIFIERS: [&str; 2] = ["ANY of", "ALL of"];

fn respell_quantifiers(tokens: &mut [TokenWithSpan]) {
    for start in 0..tokens.len() {
        if matches!(tokens[start].token, Token::ArrowAt | Token::AtArrow | Token::Overlap)
            && let [word, bracket, first] = Vec::from_iter(visible(tokens, start + 1).take(3))[..]
            && let keyword @ (Keyword::ANY | Keyword::SOME | Keyword::ALL) = keyword_of(&tokens[word])
            && tokens[bracket].token == Token::LParen
            && tokens[first].token != Token::LParen
            && !matches!(keyword_of(&tokens[first]), Keyword::SELECT | Keyword::WITH | Keyword::VALUES)
        {
            tokens[word].token = Token::make_word(QUANTIFIERS[usize::from(keyword == Keyword::ALL)], Some('"'));
        }
    }
}

/// The array, and whether the word was `ALL`, if `expr` was written as `ANY (array)` after `<@`, `@>` or `&&`.
pub fn quantified_operand(expr: &Expr) -> Option<(&Expr, bool)> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr else { return None };
    let ([ObjectNamePart::Identifier(name)], [FunctionArg::Unnamed(FunctionArgExpr::Expr(array))]) =
        (&name.0[..], &list.args[..])
    else {
        return None;
    };
    QUANTIFIERS.iter().position(|word| *word == name.value).map(|place| (array, place == 1))
}

const COLLATE: &str = "COLLATE";

/// The operand and the collation's name, if `expr` is a COLLATE clause in either spelling.
pub fn as_collate(expr: &Expr) -> Option<(&Expr, &[ObjectNamePart])> {
    match expr {
        Expr::Collate { expr, collation } => Some((expr, &collation.0)),
        Expr::Cast { expr, data_type: DataType::Custom(name, _), .. } => match &name.0[..] {
            [ObjectNamePart::Identifier(first), name @ ..] if first.value == COLLATE && !name.is_empty() => {
                Some((expr, name))
            }
            _ => None,
        },
        _ => None,
    }
}

/// In DDL the word may belong to a column's definition.
fn respell_collate(tokens: &mut Vec<TokenWithSpan>) {
    let is = |token: &TokenWithSpan, keyword| matches!(&token.token, Token::Word(word) if word.keyword == keyword);
    let Some(cast) = tokens.iter().position(|it| matches!(it.token, Token::DoubleColon | Token::RBracket)) else {
        return;
    };
    if !tokens[cast..].iter().any(|it| is(it, Keyword::COLLATE)) || tokens.iter().any(|it| is(it, Keyword::TABLE)) {
        return;
    }
    let mut is_name = false;
    for token in tokens.split_off(cast) {
        let is_clause = is(&token, Keyword::COLLATE) && !is_name;
        if !matches!(token.token, Token::Whitespace(_)) {
            is_name = is(&token, Keyword::AS) || token.token == Token::Period;
        }
        if is_clause {
            let cast = [Token::DoubleColon, Token::make_word(COLLATE, Some('"')), Token::Period];
            tokens.extend(cast.map(|part| TokenWithSpan::new(part, token.span)));
        } else {
            tokens.push(token);
        }
    }
}

fn respell_arguments(tokens: &mut [TokenWithSpan]) {
    for index in 0..tokens.len() {
        match &tokens[index].token {
            Token::Assignment => tokens[index].token = Token::RArrow,
            Token::Word(word)
                if word.quote_style.is_none()
                    && word.value.eq_ignore_ascii_case("variadic")
                    && begins_an_argument(&tokens[..index])
                    && let Some(Token::Whitespace(_)) = tokens.get(index + 1).map(|next| &next.token) =>
            {
                let second = visible(tokens, index + 1).nth(1).map(|at| &tokens[at].token);
                // An argument that has a name is never gathered anyway.
                [tokens[index].token, tokens[index + 1].token] = match second {
                    Some(Token::RArrow | Token::Assignment) => [const { Token::Whitespace(Whitespace::Space) }; 2],
                    _ => [Token::make_word(SPREAD_ARGUMENT, Some('"')), Token::RArrow],
                };
            }
            _ => {}
        }
    }
}

/// Whether the token after these may be the first of an argument. Elsewhere a reserved word is a label.
fn begins_an_argument(before: &[TokenWithSpan]) -> bool {
    let last = before.iter().rfind(|it| !matches!(it.token, Token::Whitespace(_)));
    last.is_some_and(|it| matches!(it.token, Token::LParen | Token::Comma))
}

fn respell_trim(tokens: &mut [TokenWithSpan]) {
    for index in 3..tokens.len() {
        if keyword_of(&tokens[index]) == Keyword::FROM
            && matches!(keyword_of(&tokens[index - 2]), Keyword::LEADING | Keyword::TRAILING | Keyword::BOTH)
            && let [Token::LParen, Token::Whitespace(_)] = [&tokens[index - 3].token, &tokens[index - 1].token]
        {
            tokens[index - 1].token = Token::SingleQuotedString(" ".to_owned());
        }
    }
}

fn respell_limit_all(tokens: &mut [TokenWithSpan]) {
    for start in 0..tokens.len() {
        let next = (keyword_of(&tokens[start]) == Keyword::LIMIT).then(|| visible(tokens, start + 1).next());
        if let Some(next) = next.flatten().filter(|&at| keyword_of(&tokens[at]) == Keyword::ALL) {
            tokens[next].token = Token::make_keyword("NULL");
        }
    }
}

/// An open parenthesis, as [`enclose_grouping_keys`] sees it.
#[derive(Default)]
struct Parenthesis {
    /// Whether it follows `ROLLUP`, `CUBE` or `SETS`.
    lists_keys: bool,
    /// The place of the present item's first token.
    item_start: Option<usize>,
    /// Whether that item has anything outside its first pair of parentheses, or is a subquery.
    is_expression: bool,
}

/// Puts parentheses around each key of grouping sets that begins with one, and is no list of keys.
fn enclose_grouping_keys(tokens: &mut Vec<TokenWithSpan>) {
    use Keyword::{CUBE, NoKeyword, ROLLUP, SELECT, SETS, VALUES, WITH};
    if !tokens.iter().any(|it| matches!(keyword_of(it), ROLLUP | CUBE | SETS)) {
        return;
    }
    let (mut open, mut added, mut last) = (Vec::<Parenthesis>::new(), BTreeMap::new(), NoKeyword);
    for at in visible(tokens, 0) {
        let token = &tokens[at].token;
        match (open.last_mut().filter(|list| list.lists_keys), token) {
            (Some(list), Token::Comma | Token::RParen) => {
                let start = list.item_start.take().filter(|&start| tokens[start].token == Token::LParen);
                if let Some(start) = start.filter(|_| list.is_expression) {
                    added.extend([(start, Token::LParen), (at, Token::RParen)]);
                }
            }
            (Some(list), _) => {
                let second = visible(tokens, at + 1).next().map(|next| keyword_of(&tokens[next]));
                list.is_expression = list.item_start.is_some() || matches!(second, Some(SELECT | WITH | VALUES));
                list.item_start.get_or_insert(at);
            }
            (None, _) => {}
        }
        match token {
            Token::LParen | Token::LBracket => {
                open.push(Parenthesis { lists_keys: matches!(last, ROLLUP | CUBE | SETS), ..Parenthesis::default() })
            }
            Token::RParen | Token::RBracket => drop(open.pop()),
            _ => {}
        }
        last = keyword_of(&tokens[at]);
    }
    for (at, token) in std::mem::take(tokens).into_iter().enumerate() {
        tokens.extend(added.remove(&at).map(|added| TokenWithSpan::new(added, token.span)));
        tokens.push(token);
    }
}

/// The parser would read `0b11` as `0 AS b11`.
fn refuse_other_bases(tokens: &[TokenWithSpan]) -> SqlResult<()> {
    let is_other_base = |pair: &[TokenWithSpan]| {
        matches!((&pair[0].token, &pair[1].token), (Token::Number(zero, _), Token::Word(digits))
            if zero == "0" && digits.value.starts_with(['b', 'B', 'o', 'O', 'X']))
    };
    if tokens.windows(2).any(is_other_base) {
        Err(SqlError::unsupported("a number that is not decimal"))
    } else {
        Ok(())
    }
}

/// The parser would read `1x` as `1 AS x`, and `1L` as a number.
fn refuse_junk_after_numbers(tokens: &[TokenWithSpan]) -> SqlResult<()> {
    for (at, it) in tokens.iter().enumerate() {
        let Token::Number(digits, is_long) = &it.token else { continue };
        let next = tokens.get(at + 1).map(|next| &next.token);
        if *is_long || matches!(next, Some(Token::Word(word)) if word.quote_style.is_none()) {
            return Err(syntax_error(format!("trailing junk after numeric literal at or near \"{digits}\"")));
        }
    }
    Ok(())
}

/// Whether a string follows an `AS`. In a query the parser would take it for an alias.
pub fn has_string_after_as(tokens: &[TokenWithSpan]) -> bool {
    let is_string = |at: usize| matches!(tokens[at].token, Token::SingleQuotedString(_));
    (0..tokens.len())
        .any(|at| keyword_of(&tokens[at]) == Keyword::AS && visible(tokens, at + 1).next().is_some_and(is_string))
}

/// The parser would read `interval(0) '1.5 s'` without its precision.
fn refuse_interval_precision(tokens: &[TokenWithSpan]) -> SqlResult<()> {
    let mut tokens = tokens.iter().map(|it| &it.token).filter(|token| !matches!(token, Token::Whitespace(_)));
    while tokens.any(|token| matches!(token, Token::Word(word) if word.keyword == Keyword::INTERVAL)) {
        if tokens.clone().next() == Some(&Token::LParen) {
            return Err(SqlError::unsupported("an interval with a precision"));
        }
    }
    Ok(())
}

fn spell_out_null_tests(tokens: Vec<TokenWithSpan>, indexes: &[usize]) -> Vec<TokenWithSpan> {
    let mut spelt = Vec::with_capacity(tokens.len() + indexes.len());
    for (index, token) in tokens.into_iter().enumerate() {
        if indexes.binary_search(&index).is_ok() {
            spelt.extend(["IS", "NULL"].map(|word| TokenWithSpan::new(Token::make_keyword(word), token.span)));
        } else {
            spelt.push(token);
        }
    }
    spelt
}

/// The error to give in place of a syntax error, if the statement is DDL for anything but a table.
pub fn other_ddl(statement: &str) -> Option<SqlError> {
    let mut words = statement.split_whitespace().take(4).map(str::to_ascii_uppercase);
    let verb = words.next().filter(|verb| ["CREATE", "ALTER", "DROP"].contains(&verb.as_str()))?;
    let object = words.take_while(|word| word != "TABLE").find(|word| OTHER_OBJECTS.contains(&word.as_str()))?;
    Some(SqlError::unsupported(format_args!("{verb} {object}")))
}
