//! A type that a replica holds as text, as an oid or as its base type is exact in variables and parameters, or refused.

use tokio_postgres::types::Type;

use super::Login;
use crate::postgres_source::Trio;

const ORDERS: &str =
    "CREATE TABLE orders (id bigint, line int, PRIMARY KEY (id, line)); INSERT INTO orders VALUES (1, 1);";

async fn assert_alike(schema: &str, everyday: &[&str], rare: &[&str]) {
    let trio = Trio::start(&format!("{ORDERS} {schema}")).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(everyday, rare).await;
}

/// A function of a text `given`, which returns a text.
fn function(name: &str, declarations: &str, body: &str) -> String {
    format!(
        "CREATE FUNCTION {name}(given text) RETURNS text STABLE LANGUAGE plpgsql AS $$
         DECLARE {declarations}; BEGIN {body}; END $$;"
    )
}

#[tokio::test]
async fn a_variable_of_regclass_or_its_kin_holds_an_object_and_no_other_text() {
    let counted = "EXECUTE format('SELECT count(*) FROM %s', it) INTO n; RETURN n";
    let column = "FROM pg_attribute WHERE attrelid = of AND attname = given";
    let functions = [
        function("checked", "it regclass := given", "RETURN it"),
        function("counted", "it regclass := given; n int8", counted),
        function("joined", "it regclass := given; n int8", "EXECUTE 'SELECT count(*) FROM ' || it INTO n; RETURN n"),
        function("is_orders", "it regclass := given; other regclass := 'orders'", "RETURN it = other"),
        function(
            "type_of",
            "of regclass := 'orders'; it regtype",
            &format!("SELECT atttypid INTO it {column}; RETURN it"),
        ),
        function("typed", "it regtype := given", "RETURN it"),
        function(
            "listed",
            "every regclass[] := ARRAY[given]; it regclass",
            "FOREACH it IN ARRAY every LOOP RETURN it; END LOOP",
        ),
        function("numbered", "it oid := given::regclass", "RETURN it = 'orders'::regclass"),
        function("of_record", "it record", "SELECT given::regclass AS name INTO it; RETURN it.name"),
        function("whole", "it record", "SELECT given::regclass AS name INTO it; RETURN to_json(it)"),
        function("granted", "it aclitem := given", "RETURN it"),
        "CREATE FUNCTION spelled(text) RETURNS text STABLE SET work_mem = '1MB' LANGUAGE sql AS 'SELECT $1::regclass';"
            .into(),
    ];
    let everyday = [
        "SELECT checked('public.orders'), checked(NULL)",
        "SELECT checked('nothing')",
        "SELECT counted('orders')",
        "SELECT counted('orders UNION ALL SELECT 7 ORDER BY 1 DESC')",
        "SELECT is_orders('public.orders'), type_of('id'), typed('int8')",
        "SELECT listed('public.orders')",
        "SELECT numbered('orders'), of_record('public.orders'), spelled('public.orders')",
    ];
    let rare =
        ["SELECT joined('orders')", "SELECT typed('int8; junk')", "SELECT whole('orders')", "SELECT granted('junk')"];
    assert_alike(&functions.concat(), &everyday, &rare).await;
}

#[tokio::test]
async fn a_variable_of_a_short_string_type_is_cut_and_sorts_as_on_the_source() {
    let functions = [
        function("like_a_name", "it pg_class.relname%TYPE := given", "RETURN length(it)"),
        function("is_before", r#"it "char" := given"#, "RETURN it < 'B'"),
        function("is_kind", r#"it "char" := given"#, "RETURN it = 'regular'"),
    ];
    let everyday = ["SELECT like_a_name(repeat('x', 70))", "SELECT is_before('a')", "SELECT is_kind('r')"];
    assert_alike(&functions.concat(), &everyday, &[]).await;
}

#[tokio::test]
async fn a_parameter_of_a_short_string_type_is_cut_or_refused() {
    let trio = Trio::start(ORDERS).await;
    let long = "x".repeat(70);
    let named = format!("PREPARE it (name) AS SELECT length($1) FROM orders;; EXECUTE it ('{long}')");
    let listed = format!("PREPARE it (name[]) AS SELECT length(($1)[1]);; EXECUTE it ('{{{long}}}')");
    let rare = [r#"PREPARE it ("char") AS SELECT $1::text;; EXECUTE it ('regular')"#, &listed];
    Login { trio: &trio, user: "freshet" }.assert_alike(&[&named], &rare).await;
    let error = trio.replica.connect().await.prepare_typed("SELECT $1::text", &[Type::CHAR]).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "0A000");
}

#[tokio::test]
async fn a_literal_that_takes_a_domains_type_does_not_skip_its_limits() {
    let schema = "CREATE DOMAIN cash AS numeric(6, 2) CHECK (VALUE >= 0); CREATE DOMAIN code AS varchar(2);
        CREATE DOMAIN count AS int CHECK (VALUE >= 0);
        CREATE TABLE fees (id int PRIMARY KEY, fee cash, code code, count count); INSERT INTO fees VALUES (1);
        CREATE FUNCTION nvl(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT coalesce($1, $2)'";
    let everyday =
        ["SELECT nvl(fee, '0.125'::numeric::numeric(6, 2)) IS NULL FROM (SELECT fee::numeric FROM fees) AS f"];
    let rare = [
        "SELECT nvl(fee, '0.125') FROM fees",
        "SELECT nvl(count, '-1') FROM fees",
        "SELECT lag(count, 1, '-1') OVER () FROM fees",
        "SELECT lag(code, 1, 'abc') OVER () FROM fees",
        "PREPARE it AS SELECT lag(fee, 1, $1) OVER () FROM fees;; EXECUTE it ('0.125')",
        "SELECT array_append('{-1}', count) FROM fees",
    ];
    assert_alike(schema, &everyday, &rare).await;
}

#[tokio::test]
async fn the_json_of_a_vector_is_an_array() {
    let index = "FROM pg_index AS i WHERE indrelid = 'orders'::regclass";
    let queries = [
        format!("SELECT row_to_json(i) -> 'indkey', to_jsonb(i) -> 'indclass' {index}"),
        format!("SELECT to_json(indkey), to_jsonb(indclass), json_build_object('key', indkey) {index}"),
        format!("SELECT json_agg(indkey) {index}"),
        format!("SELECT json_build_object(indkey, 1) {index}"),
        format!("SELECT format('%s', indkey), concat(indkey) {index}"),
    ];
    assert_alike("", &queries.each_ref().map(String::as_str), &[]).await;
}

#[tokio::test]
async fn no_value_grows_or_nests_without_bound() {
    let trio = Trio::start(ORDERS).await;
    let login = Login { trio: &trio, user: "freshet" };
    let everyday = ["SELECT to_regtype('int' || repeat('[]', 400000)), to_regtype('int[][]'), to_regtype('nothing[]')"];
    login.assert_alike(&everyday, &["SELECT '010'::oid"]).await;
    for function in ["quote_literal", "quote_ident"] {
        let query = format!("SELECT length({function}({function}(repeat(chr(34) || chr(39), 16000000))))");
        let error = login.answer(&trio.replica.sql_address, &[&query]).await.unwrap_err();
        assert!(error.starts_with("54000"), "{error}");
    }
}

#[tokio::test]
async fn a_lone_word_after_return_is_a_variable_and_a_keyword_in_an_expression_never_is() {
    let mut schema = String::new();
    let mut calls = Vec::new();
    for word in ["current_user", "session_user", "user", "current_date", "current_role", "current_schema"] {
        let declarations = format!("{word} text := given; other text");
        schema += &function(&format!("lone_{word}"), &declarations, &format!("RETURN {word}"));
        schema +=
            &function(&format!("assigned_{word}"), &declarations, &format!("other := {word}; RETURN other = given"));
        calls.push(format!("SELECT lone_{word}('ann'), assigned_{word}('ann')"));
    }
    schema += "CREATE FUNCTION every_user() RETURNS SETOF text LANGUAGE plpgsql AS
               $$DECLARE current_user text := 'ann'; BEGIN RETURN NEXT current_user; RETURN NEXT (current_user); END$$";
    calls.push("SELECT * FROM every_user()".into());
    assert_alike(&schema, &Vec::from_iter(calls.iter().map(String::as_str)), &[]).await;
}

#[tokio::test]
async fn a_variable_follows_its_domain_in_commit_order() {
    let schema =
        format!("CREATE DOMAIN amount AS numeric(8, 2); {}", function("held", "it amount := given", "RETURN it"));
    let trio = Trio::start(&schema).await;
    let login = Login { trio: &trio, user: "freshet" };
    for change in [
        "SELECT",
        "ALTER DOMAIN amount ADD CONSTRAINT positive CHECK (VALUE > 0)",
        "ALTER DOMAIN amount DROP CONSTRAINT positive",
        "DROP DOMAIN amount; CREATE DOMAIN amount AS numeric(8, 1)",
        "ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
    ] {
        trio.run(change).await;
        login.assert_alike(&["SELECT held('-1.25')"], &[]).await;
    }
}
