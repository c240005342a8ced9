//! `macaddr`. It is held as it is printed, and sorts as that text does.

use freshet_types::{SqlError, SqlResult, Value};

/// Reads the seven spellings that PostgreSQL's manual lists. `macaddr_in` takes more, such as bytes of one digit.
pub fn parse(text: &str) -> SqlResult<Value> {
    const SPELLINGS: [&str; 7] = [
        "xx:xx:xx:xx:xx:xx",
        "xx-xx-xx-xx-xx-xx",
        "xxxxxx:xxxxxx",
        "xxxxxx-xxxxxx",
        "xxxx.xxxx.xxxx",
        "xxxx-xxxx-xxxx",
        "xxxxxxxxxxxx",
    ];
    let fits = |(wanted, given): (u8, u8)| if wanted == b'x' { given.is_ascii_hexdigit() } else { given == wanted };
    if !SPELLINGS.iter().any(|it| it.len() == text.len() && it.bytes().zip(text.bytes()).all(fits)) {
        return Err(SqlError::unsupported("this spelling of a macaddr").with_hint("Write it as 08:00:2b:01:02:03."));
    }
    let digits = text.replace([':', '-', '.'], "").to_ascii_lowercase();
    Ok(Value::Text(Vec::from_iter((0..digits.len()).step_by(2).map(|at| &digits[at..at + 2])).join(":")))
}
