use proptest::prelude::*;

use super::*;

fn state_of(text: &str) -> String {
    commands(text).find_map(Result::err).map_or("ok".to_owned(), |error| error.state.to_string())
}

#[test]
fn a_semicolon_ends_a_statement_only_outside_quotes_and_comments() {
    let statements = [
        "select ';''', \";\"",
        r"select E'\';', '\'",
        "select $a$;$$;$a$, $1, b$c$",
        "select /* ; /* ; */ ; */ 1 -- ;\n",
    ];
    let text = format!(" ;; /* first */ {}; -- last", statements.join(";"));
    assert_eq!(split::statements(&text).collect::<SqlResult<Vec<_>>>().unwrap(), statements);
}

#[test]
fn forms_that_sqlparser_lacks_are_read() {
    let accepted =
        "copy t from stdin with (freeze on); vacuum analyze t; checkpoint; TABLE t; abort work; end and chain;
        select * from t for no key update; copy t (a, \"B\") to stdout with csv header force quote a null as '';
        set session characteristics as transaction isolation level repeatable read, read only; release savepoint";
    assert_eq!(state_of(accepted), "ok");
}

#[test]
fn long_lists_of_numbers_are_read_as_the_parser_would_read_them() {
    let list = |from: u32| (from..from + 50).map(|number| number.to_string()).collect::<Vec<_>>().join(", ");
    let (first, second) = (list(0), list(1000));
    let text = format!(
        "DELETE FROM t WHERE a NOT IN ({first}) AND b IN (SELECT c FROM u WHERE c IN ({second})) AND d IN ({first}, e)"
    );
    let Ok(Command::Data(statement)) = parse(&text) else { panic!("the statement is refused") };
    assert_eq!(statement.to_string(), text);
    assert_eq!(state_of(&format!("SELECT 1 IN ({first},)")), "42601");
}

#[test]
fn bad_syntax_and_missing_features_are_told_apart() {
    for text in ["selec 1", "select 1 1", "select 'open", "select 1 /* open", "begin read", "rollback to", "set a"] {
        assert_eq!(state_of(text), "42601", "{text}");
    }
    for text in ["listen a", "commit prepared 'a'", "copy t to '/tmp/t'", "copy t from program 'ls'"] {
        assert_eq!(state_of(text), "0A000", "{text}");
    }
    assert_eq!(state_of("set role a"), "ok");
}

#[test]
fn depth_is_bounded_however_it_is_reached_and_width_is_not() {
    for count in [1_100, 4_000, 100_000] {
        for link in ["+ 1", "::int", " is null", " union select 1, 2", "+ f(1, 2)"] {
            assert_eq!(state_of(&format!("select 1{}", link.repeat(count))), "54001", "{count} of {link}");
        }
        assert_eq!(state_of(&format!("select {}1{}", "(".repeat(count), ")".repeat(count))), "54001");
        assert_eq!(state_of(&format!("select 1 in (1{})", ", 1".repeat(count))), "ok");
    }
    assert_eq!(state_of(&format!("select true{}", " or a = 1".repeat(900))), "ok");
    assert_eq!(state_of(&format!("select 1{}", ",1".repeat(600_000))), "54000");
}

proptest! {
    #[test]
    fn no_text_panics(text in r#"(select|copy|set|begin|[;'"$eé()\\/*, 1-]|--){0,24}"#) {
        commands(&text).for_each(drop);
    }
}

#[test]
fn a_query_is_stored_as_text_that_reads_as_the_same_query() {
    let reports = [
        include_str!("../../../tools/e2e/tests/reports/sales.sql"),
        include_str!("../../../tools/e2e/tests/reports/customers.sql"),
        include_str!("../../../tools/e2e/tests/reports/finance.sql"),
        include_str!("../../../tools/e2e/tests/reports/operations.sql"),
    ];
    let odd = r#"SELECT 'a\''b', '''''', "a\""b", "a""""b", - -1, E'\'\\', $a$'$a$, U&'\00e9''' FROM ONLY t LIMIT ALL"#;
    for text in reports.into_iter().chain([odd]).flat_map(statements) {
        if let Ok(query) = parse_query(text.unwrap()) {
            stored_text(query, parse_query).unwrap();
        }
    }
}
