//! The parser of text search, its languages, headlines and ranks, and `unaccent`, on texts that the source draws at
//! random. `TEXT_SEARCH_ROWS` asks for more of them.

use super::{Pair, SETTINGS};
use crate::harness::{Postgres, connect, sql};
use crate::postgres_source::right_or_refused::try_sql;

/// Each language, and the last PostgreSQL whose stemmer replicas have.
const LANGUAGES: &str = "english:19 arabic:19 danish:19 dutch:18 finnish:19 french:18 german:17 hungarian:19 italian:19 \
    norwegian:19 portuguese:19 romanian:17 russian:19 spanish:19 swedish:18 turkish:19";

async fn compare_on(postgres: Postgres, locale: &str) {
    let rows = std::env::var("TEXT_SEARCH_ROWS").unwrap_or_else(|_| "600".into());
    let schema = [include_str!("text-search-schema.sql").replace("$ROWS", &rows)];
    let pair = Pair::created_with(postgres, &format!("ENCODING 'UTF8' LOCALE '{locale}'"), schema).await;
    let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.catch_up(&pair.trio.replica).await);
    let version = sql(&source, "SELECT current_setting('server_version_num')::int / 10000").await.concat();
    let known = LANGUAGES.split(' ').filter_map(|it| it.split_once(':')).filter(|(_, last)| *version <= **last);
    let of_language = |(name, _)| {
        format!(
            "SELECT word, to_tsvector('{name}', word) FROM words WHERE language = '{name}' ORDER BY word COLLATE \"C\""
        )
    };
    let script = include_str!("text-search.sql").lines().filter(|line| !line.starts_with("--")).map(str::to_owned);
    let mut wrong = Vec::new();
    for line in script.chain(known.map(of_language)) {
        match (sql(&source, &line).await, try_sql(&replica, &line).await) {
            (expected, Ok(given)) if given == expected && !given.is_empty() => {}
            (expected, Ok(given)) => {
                let differing = given.iter().zip(&expected).filter(|(ours, theirs)| ours != theirs);
                wrong.push(format!("{line}\n  {:?}", differing.min_by_key(|(ours, _)| ours.len())));
            }
            (_, Err(error)) => wrong.push(format!("{line}\n  {:?}", error.as_db_error().map(|it| it.message()))),
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    pair.compare("?SELECT 'a:1 b:2 c:3 d:7 e:8 f:9'::tsvector @@ to_tsquery('simple', 'e <-> (!((a <-> b) & (c & d)) <-> f)'), \
        ts_headline('simple', 'a b c d x y f z', to_tsquery('simple', '!((a <-> b) & (c & d)) <0> f'), 'MaxFragments=1, MaxWords=2, MinWords=1')").await;
    pair.compare(
        "?SELECT to_tsvector('french', 'ambiguë')\n?SELECT unaccent('½')\n?SELECT to_tsvector('german', 'Lehrerinnen')",
    )
    .await;
}

#[tokio::test]
async fn text_search_gives_the_sources_answers() {
    compare_on(Postgres::start_with(&SETTINGS).await, "en_US.UTF-8").await;
}

#[tokio::test]
async fn text_search_gives_the_answers_of_a_source_in_the_c_locale() {
    compare_on(Postgres::start_with(&SETTINGS).await, "C").await;
}

#[tokio::test]
async fn text_search_gives_the_answers_of_a_recent_source() {
    compare_on(Postgres::start_at_least(18, &SETTINGS).await, "en_US.UTF-8").await;
}

#[tokio::test]
async fn an_altered_language_or_dictionary_of_accents_is_refused() {
    let schema = "CREATE EXTENSION unaccent; ALTER TEXT SEARCH DICTIONARY spanish_stem (StopWords);
        ALTER TEXT SEARCH DICTIONARY unaccent RENAME TO other; CREATE TEXT SEARCH DICTIONARY unaccent (TEMPLATE = simple)";
    let pair = Pair::having(Postgres::start_with(&SETTINGS).await, "UTF8", [schema.to_owned()]).await;
    pair.compare("?SELECT to_tsvector('spanish', 'los gatos')\n?SELECT unaccent('Café')\nSELECT to_tsvector('italian', 'i gatti')").await;
}
