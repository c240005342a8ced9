//! Where two columns of a subquery have one name, the source prints a stored query with aliases that
//! it makes up (`make_colname_unique`): `x(id, customer, id_1)`. It goes on using the real names for
//! the fields of the whole row, so the text does not mean what the query does.

use freshet_types::{SqlError, SqlResult};

use super::source_reading::lexemes;

/// Refuses a text that the source has printed, if it uses a whole row whose aliases may be made up.
pub fn check_whole_rows(text: &str) -> SqlResult<()> {
    if !text.contains(".*") {
        return Ok(());
    }
    let words = Vec::from_iter(lexemes(text).filter(|word| !word.trim().is_empty()));
    let is_made_up = |alias: &&str| {
        alias.trim_end_matches('"').rsplit_once('_').is_some_and(|(stem, number)| {
            number.parse::<u32>().is_ok() && words.iter().any(|word| word.trim_matches('"') == stem.trim_matches('"'))
        })
    };
    for row in words.windows(3).filter(|it| it[1..] == [".", "*"]).map(|it| it[0]) {
        let lists = (0..words.len()).filter_map(|at| words[at..].strip_prefix(&[row, "("]));
        if lists.flat_map(|list| list.iter().take_while(|word| **word != ")")).any(is_made_up) {
            return Err(SqlError::unsupported(format_args!("the whole row of {row}, whose columns share a name,"))
                .with_hint("In the definition on the source, give each column a name of its own."));
        }
    }
    Ok(())
}
