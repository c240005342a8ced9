//! Functions whose answers are looked up, since the source has worked them out: chiefly those that print a definition.

use freshet_context::system::names::{RELATIONS, look_up, parse_name, without_needless_schemas};
use freshet_context::system::{Cell, Index};
use freshet_types::Type::{Bool, Int2, Int4, Text};
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::format::oid::OID;
use freshet_value::format::{parse_printed, type_name, type_of_oid, with_modifier};

use super::{Arguments, CLASS, Function, reader, text};

pub(super) static READERS: &[Function] = &[
    reader("format_type", &[OID, Int4], Text, format_type),
    reader("pg_get_expr", &[Text, OID], Text, |a| expression(a, " f")),
    reader("pg_get_expr", &[Text, OID, Bool], Text, |a| expression(a, "")),
    reader("pg_get_indexdef", &[OID], Text, |a| definition(a, " 0 f")),
    reader("pg_get_indexdef", &[OID, Int4, Bool], Text, as_given),
    reader("pg_get_constraintdef", &[OID], Text, plainly),
    reader("pg_get_constraintdef", &[OID, Bool], Text, as_given),
    reader("pg_get_triggerdef", &[OID], Text, plainly),
    reader("pg_get_triggerdef", &[OID, Bool], Text, as_given),
    reader("pg_get_ruledef", &[OID], Text, plainly),
    reader("pg_get_ruledef", &[OID, Bool], Text, as_given),
    reader("pg_get_viewdef", &[CLASS], Text, plainly),
    reader("pg_get_viewdef", &[CLASS, Bool], Text, as_given),
    reader("pg_get_partkeydef", &[OID], Text, as_given),
    reader("pg_get_partition_constraintdef", &[OID], Text, partition_constraint),
    reader("pg_get_statisticsobjdef", &[OID], Text, as_given),
    reader("pg_get_statisticsobjdef_columns", &[OID], Text, as_given),
    reader("pg_get_function_arguments", &[OID], Text, as_given),
    reader("pg_get_function_identity_arguments", &[OID], Text, as_given),
    reader("pg_get_function_result", &[OID], Text, as_given),
    reader("pg_get_function_arg_default", &[OID, Int4], Text, parameter_default),
    reader("pg_get_function_sqlbody", &[OID], Text, of_own_function),
    reader("pg_get_functiondef", &[OID], Text, of_own_function),
    reader("pg_get_serial_sequence", &[Text, Text], Text, |a| {
        super::names::check_schema_in(a.text(0)?, a.context)?;
        let table = parse_name(a.text(0)?)?;
        let (_, oid) = RELATIONS.find(&table, a.context)?.ok_or_else(|| table.undefined())?;
        Ok(look_up(Index::of_answers(a.name), &format!("{oid} {}", a.text(1)?), a.context)?.value())
    }),
    reader("pg_relation_is_updatable", &[CLASS, Bool], Int4, required),
    // Only those of views are listed.
    reader("pg_column_is_updatable", &[CLASS, Int2, Bool], Bool, |a| {
        Ok(Value::Bool(answer(a, "")?.flatten().is_none_or(|answer| answer == "true")))
    }),
    reader("pg_encoding_to_char", &[Int4], Text, required),
    reader("pg_tablespace_location", &[OID], Text, required),
    // The rows of `ts_token_type`, as JSON.
    reader("token types", &[OID], Text, required),
    reader("acldefault", &[Text, OID], Text, required),
    reader("information_schema._pg_char_max_length", &[OID, Int4], Int4, required),
    reader("information_schema._pg_char_octet_length", &[OID, Int4], Int4, required),
    reader("information_schema._pg_numeric_precision", &[OID, Int4], Int4, required),
    reader("information_schema._pg_numeric_precision_radix", &[OID, Int4], Int4, required),
    reader("information_schema._pg_numeric_scale", &[OID, Int4], Int4, required),
    reader("information_schema._pg_datetime_precision", &[OID, Int4], Int4, required),
    reader("information_schema._pg_interval_type", &[OID, Int4], Text, required),
];

/// `defaults` stands for the arguments that were left out. The outer `None` is a question that the source was not asked.
fn answer(a: Arguments<'_>, defaults: &str) -> SqlResult<Option<Option<String>>> {
    let arguments = a.values.iter().map(|value| match value {
        Value::Bool(truth) => if *truth { "t" } else { "f" }.to_owned(),
        Value::Int(number) => number.to_string(),
        Value::Text(text) => text.clone(),
        _ => unreachable!("these functions take no other types"),
    });
    let index = Index::of_answers(a.name.trim_start_matches("information_schema."));
    a.context.catalog()?.look_up(index, &(arguments.collect::<Vec<_>>().join(" ") + defaults), a.context)
}

fn required(a: Arguments<'_>) -> SqlResult<Value> {
    answer(a, "")?.ok_or_else(|| unasked(a))?.map_or(Ok(Value::Null), |text| parse_printed(&text, a.returns))
}

fn unasked(a: Arguments<'_>) -> SqlError {
    if has_gaps(a) {
        return SqlError::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!("the answer of {} is not known yet", a.name),
        )
        .with_detail("A relation was locked when the source's catalog was last read.")
        .with_hint("Try again once that lock has been released.");
    }
    SqlError::unsupported(format_args!("{} of these arguments", a.name))
}

fn has_gaps(a: Arguments<'_>) -> bool {
    a.context.catalog().and_then(|catalog| catalog.mirror(a.context)).is_ok_and(|it| it.is_some_and(|it| it.has_gaps))
}

fn as_given(a: Arguments<'_>) -> SqlResult<Value> {
    definition(a, "")
}

fn plainly(a: Arguments<'_>) -> SqlResult<Value> {
    definition(a, " f")
}

fn definition(a: Arguments<'_>, defaults: &str) -> SqlResult<Value> {
    let is_pretty = a.values.last() == Some(&Value::Bool(true));
    let keeps_target = !is_pretty && ["pg_get_indexdef", "pg_get_triggerdef"].contains(&a.name);
    match answer(a, defaults)? {
        Some(Some(sql)) if a.context.has_source() || a.name != "pg_get_viewdef" => {
            text(without_needless_schemas(&sql, keeps_target, a.context)?)
        }
        None if a.name == "pg_get_indexdef"
            && let Some(sql) = of_toast_index(a)? =>
        {
            text(sql)
        }
        None if has_gaps(a) => Err(unasked(a)),
        other => Ok(other.flatten().value()),
    }
}

/// The source is not asked about the index of a TOAST table, since `create_toast_table` makes all alike.
fn of_toast_index(a: Arguments<'_>) -> SqlResult<Option<String>> {
    let index = RELATIONS.name(&a.integer(0)?.to_string(), a.context)?.filter(|it| it.schema == "pg_toast");
    let Some(table) = index.as_ref().and_then(|it| it.table.strip_suffix("_index")) else { return Ok(None) };
    Ok(Some(match a.values.get(1) {
        None | Some(Value::Int(0)) => {
            format!("CREATE UNIQUE INDEX {table}_index ON pg_toast.{table} USING btree (chunk_id, chunk_seq)")
        }
        Some(Value::Int(1)) => "chunk_id".into(),
        Some(Value::Int(2)) => "chunk_seq".into(),
        _ => String::new(),
    }))
}

/// The source is not asked where it would run a user's function to answer.
fn partition_constraint(a: Arguments<'_>) -> SqlResult<Value> {
    const IS_PARTITION: Index = Index::of("pg_class", &["oid"], "relispartition");
    if let [Value::Int(oid)] = a.values
        && answer(a, "")?.is_none()
        && a.context.catalog()?.look_up(IS_PARTITION, &oid.to_string(), a.context)?.flatten().as_deref() == Some("t")
    {
        return Err(unasked(a));
    }
    as_given(a)
}

/// Only functions that have defaults are listed, and an earlier release's mirror lists none.
fn parameter_default(a: Arguments<'_>) -> SqlResult<Value> {
    const DEFAULTS: Index = Index::of("pg_proc", &["oid"], "pronargdefaults");
    if !a.context.has_source() || look_up(DEFAULTS, &a.integer(0)?.to_string(), a.context)?.is_none_or(|it| it == "0") {
        return Ok(Value::Null);
    }
    answer(a, "")?.ok_or_else(|| unasked(a))?;
    as_given(a)
}

/// Our own primary keeps an expression as SQL.
fn expression(a: Arguments<'_>, defaults: &str) -> SqlResult<Value> {
    match a.context.has_source() {
        true if answer(a, defaults)?.is_none() => Err(unasked(a)),
        true => definition(a, defaults),
        false => text(a.text(0)?),
    }
}

/// Of built-in functions, only the standard bodies are mirrored. pg_dump asks for that of any whose grants have changed.
fn of_own_function(a: Arguments<'_>) -> SqlResult<Value> {
    const FIRST_USER_OID: i64 = 16_384;
    const BODY: Index = Index::of("pg_proc", &["oid"], "prosqlbody");
    let has_no_body =
        || SqlResult::Ok(a.context.catalog()?.look_up(BODY, &a.integer(0)?.to_string(), a.context)? == Some(None));
    match answer(a, "")? {
        None if a.name == "pg_get_function_sqlbody" && a.context.has_source() && has_no_body()? => Ok(Value::Null),
        None if a.integer(0)? < FIRST_USER_OID || has_gaps(a) => Err(unasked(a)),
        found => Ok(found.flatten().value()),
    }
}

/// The binder gives the least integer for a modifier that is NULL.
fn format_type(a: Arguments<'_>) -> SqlResult<Value> {
    let (oid, modifier) = (a.integer(0)?, a.integer(1)? as i32);
    let bare = look_up(Index::of_answers("regtype"), &oid.to_string(), a.context)?;
    match (answer(a, "")?.flatten(), bare) {
        (Some(name), _) => text(without_needless_schemas(&name, false, a.context)?),
        (None, Some(name)) if modifier < 0 => text(without_needless_schemas(&name, false, a.context)?),
        (None, Some(_)) => match type_of_oid(oid as u32).map(|ty| (ty, with_modifier(ty, modifier))) {
            Some((ty, modified)) if ty != modified => text(type_name(modified)),
            _ => Err(unasked(a)),
        },
        (None, None) => text(if oid == 0 { "-" } else { "???" }),
    }
}
