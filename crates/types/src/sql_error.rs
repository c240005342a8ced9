//! Errors for SQL clients, with the SQLSTATE that PostgreSQL gives in the same situation.

use std::collections::BTreeMap;
use std::fmt;

use crate::{Fault, Malformed};

pub type SqlResult<T> = Result<T, SqlError>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message} ({state})")]
pub struct SqlError {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<Box<str>>,
    /// The next step.
    pub hint: Option<Box<str>>,
    pub cause: ErrorCause,
    pub objects: Option<Box<ErrorObjects>>,
}

/// What an error is about, as `RAISE` may say. Each name is behind its field's letter in an `ErrorResponse`.
pub type ErrorObjects = BTreeMap<u8, String>;

/// What is known of whether a PostgreSQL source has the same error. It is not sent to clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ErrorCause {
    /// Nothing is known, so no handler of a function catches it.
    #[default]
    Unmarked,
    /// One of the source's functions has raised it, in its own words.
    Raised,
    /// The source may have none: it reads more spellings, or would not have come to that row.
    InDoubt,
    /// PostgreSQL gives the same code for the same operation on the same values. Its words may differ.
    Certain,
}

impl SqlError {
    pub fn new(state: SqlState, message: impl Into<String>) -> SqlError {
        SqlError {
            state,
            message: message.into(),
            detail: None,
            hint: None,
            cause: ErrorCause::Unmarked,
            objects: None,
        }
    }

    pub fn unsupported(what: impl fmt::Display) -> SqlError {
        SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{what} is not supported"))
    }

    /// Marks an error that the source [may not have](ErrorCause::InDoubt).
    pub fn in_doubt(self) -> SqlError {
        SqlError { cause: ErrorCause::InDoubt, ..self }
    }

    /// Marks an error that PostgreSQL [has too](ErrorCause::Certain), unless something is known of it already.
    pub fn certain(self) -> SqlError {
        if self.cause == ErrorCause::Unmarked { SqlError { cause: ErrorCause::Certain, ..self } } else { self }
    }

    /// Whether the source is known to have this error too. Only then may a function's handler catch it.
    pub fn is_the_sources(&self) -> bool {
        matches!(self.cause, ErrorCause::Raised | ErrorCause::Certain)
    }

    /// Whether the node itself has had an error with this code. A function may raise any code, which must steer nothing.
    pub fn is_own(&self, state: SqlState) -> bool {
        self.state == state && self.cause == ErrorCause::Unmarked
    }

    pub fn with_detail(self, detail: impl Into<Box<str>>) -> SqlError {
        SqlError { detail: Some(detail.into()), ..self }
    }

    pub fn with_hint(self, hint: impl Into<Box<str>>) -> SqlError {
        SqlError { hint: Some(hint.into()), ..self }
    }
}

impl From<Fault> for SqlError {
    fn from(fault: Fault) -> SqlError {
        let state = match fault {
            Fault::Stopping => SqlState::ADMIN_SHUTDOWN,
            Fault::Damaged { .. } | Fault::DamagedStore(_) | Fault::Inconsistent(_) => SqlState::DATA_CORRUPTED,
            Fault::StoreReplaced => {
                return SqlError::new(SqlState::SERIALIZATION_FAILURE, fault.to_string())
                    .with_hint("Begin the transaction again.");
            }
            Fault::RowTooLarge { .. } => {
                return SqlError::new(SqlState::OUT_OF_MEMORY, fault.to_string())
                    .with_hint("Shorten or delete the row at the source, or ask the source. Other keys can be read.");
            }
            _ if fault.is_full_disk() => {
                return SqlError::new(SqlState::DISK_FULL, fault.to_string())
                    .with_hint("Free some space there, or DROP or TRUNCATE a table. Then run the transaction again.");
            }
            _ => SqlState::IO_ERROR,
        };
        SqlError::new(state, fault.to_string())
    }
}

impl From<Malformed> for SqlError {
    fn from(cause: Malformed) -> SqlError {
        Fault::from(cause).into()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SqlState([u8; 5]);

impl SqlState {
    pub fn of_code(code: &str) -> Option<SqlState> {
        code.as_bytes().try_into().ok().map(SqlState)
    }

    pub fn code(&self) -> &str {
        str::from_utf8(&self.0).expect("the codes below are ASCII")
    }
}

impl fmt::Display for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.code())
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.code())
    }
}

macro_rules! states {
    ($($code:literal $name:ident,)*) => {
        impl SqlState {
            $(pub const $name: SqlState = SqlState(*$code);)*
        }
    };
}

states! {
    b"00000" SUCCESSFUL_COMPLETION,
    b"08006" CONNECTION_FAILURE,
    b"08P01" PROTOCOL_VIOLATION,
    b"0A000" FEATURE_NOT_SUPPORTED,
    b"0Z002" STACKED_DIAGNOSTICS_WITHOUT_HANDLER,
    b"20000" CASE_NOT_FOUND,
    b"21000" CARDINALITY_VIOLATION,
    b"22000" DATA_EXCEPTION,
    b"22001" STRING_DATA_RIGHT_TRUNCATION,
    b"22003" NUMERIC_VALUE_OUT_OF_RANGE,
    b"22004" NULL_VALUE_NOT_ALLOWED,
    b"22007" INVALID_DATETIME_FORMAT,
    b"22009" INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
    b"22008" DATETIME_FIELD_OVERFLOW,
    b"22015" INTERVAL_FIELD_OVERFLOW,
    b"22011" SUBSTRING_ERROR,
    b"22012" DIVISION_BY_ZERO,
    b"22013" INVALID_PRECEDING_OR_FOLLOWING_SIZE,
    b"22014" INVALID_ARGUMENT_FOR_NTILE,
    b"22016" INVALID_ARGUMENT_FOR_NTH_VALUE,
    b"2201B" INVALID_REGULAR_EXPRESSION,
    b"2201E" INVALID_ARGUMENT_FOR_LOG,
    b"2201F" INVALID_ARGUMENT_FOR_POWER,
    b"2201G" INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
    b"2201W" INVALID_ROW_COUNT_IN_LIMIT,
    b"2201X" INVALID_ROW_COUNT_IN_OFFSET,
    b"22021" CHARACTER_NOT_IN_REPERTOIRE,
    b"22023" INVALID_PARAMETER_VALUE,
    b"22025" INVALID_ESCAPE_SEQUENCE,
    b"2202E" ARRAY_SUBSCRIPT_ERROR,
    b"22038" SINGLETON_SQL_JSON_ITEM_REQUIRED,
    b"22P02" INVALID_TEXT_REPRESENTATION,
    b"22P03" INVALID_BINARY_REPRESENTATION,
    b"22P05" UNTRANSLATABLE_CHARACTER,
    b"22P04" BAD_COPY_FILE_FORMAT,
    b"23502" NOT_NULL_VIOLATION,
    b"23505" UNIQUE_VIOLATION,
    b"23514" CHECK_VIOLATION,
    b"25001" ACTIVE_SQL_TRANSACTION,
    b"25006" READ_ONLY_SQL_TRANSACTION,
    b"25P01" NO_ACTIVE_SQL_TRANSACTION,
    b"25P02" IN_FAILED_SQL_TRANSACTION,
    b"25P03" IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
    b"25P04" TRANSACTION_TIMEOUT,
    b"26000" INVALID_SQL_STATEMENT_NAME,
    b"28000" INVALID_AUTHORIZATION_SPECIFICATION,
    b"28P01" INVALID_PASSWORD,
    b"2BP01" DEPENDENT_OBJECTS_STILL_EXIST,
    b"2F005" FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
    b"34000" INVALID_CURSOR_NAME,
    b"3B001" INVALID_SAVEPOINT_SPECIFICATION,
    b"3D000" INVALID_CATALOG_NAME,
    b"3F000" INVALID_SCHEMA_NAME,
    b"40001" SERIALIZATION_FAILURE,
    b"40P01" DEADLOCK_DETECTED,
    b"42501" INSUFFICIENT_PRIVILEGE,
    b"42601" SYNTAX_ERROR,
    b"42602" INVALID_NAME,
    b"42701" DUPLICATE_COLUMN,
    b"42702" AMBIGUOUS_COLUMN,
    b"42703" UNDEFINED_COLUMN,
    b"42704" UNDEFINED_OBJECT,
    b"42712" DUPLICATE_ALIAS,
    b"42725" AMBIGUOUS_FUNCTION,
    b"42803" GROUPING_ERROR,
    b"42804" DATATYPE_MISMATCH,
    b"42809" WRONG_OBJECT_TYPE,
    b"42846" CANNOT_COERCE,
    b"42883" UNDEFINED_FUNCTION,
    b"42939" RESERVED_NAME,
    b"42P01" UNDEFINED_TABLE,
    b"42P02" UNDEFINED_PARAMETER,
    b"42P03" DUPLICATE_CURSOR,
    b"42P05" DUPLICATE_PREPARED_STATEMENT,
    b"42P06" DUPLICATE_SCHEMA,
    b"42P07" DUPLICATE_TABLE,
    b"42P09" AMBIGUOUS_ALIAS,
    b"42P10" INVALID_COLUMN_REFERENCE,
    b"42P13" INVALID_FUNCTION_DEFINITION,
    b"42P16" INVALID_TABLE_DEFINITION,
    b"42P18" INDETERMINATE_DATATYPE,
    b"42P17" INVALID_OBJECT_DEFINITION,
    b"42P19" INVALID_RECURSION,
    b"42P20" WINDOWING_ERROR,
    b"42P21" COLLATION_MISMATCH,
    b"42P22" INDETERMINATE_COLLATION,
    b"53100" DISK_FULL,
    b"53200" OUT_OF_MEMORY,
    b"53300" TOO_MANY_CONNECTIONS,
    b"54000" PROGRAM_LIMIT_EXCEEDED,
    b"54001" STATEMENT_TOO_COMPLEX,
    b"54011" TOO_MANY_COLUMNS,
    b"55000" OBJECT_NOT_IN_PREREQUISITE_STATE,
    b"55006" OBJECT_IN_USE,
    b"55P02" CANT_CHANGE_RUNTIME_PARAM,
    b"57014" QUERY_CANCELED,
    b"57P01" ADMIN_SHUTDOWN,
    b"57P05" IDLE_SESSION_TIMEOUT,
    b"57P03" CANNOT_CONNECT_NOW,
    b"58030" IO_ERROR,
    b"P0001" RAISE_EXCEPTION,
    b"P0002" NO_DATA_FOUND,
    b"P0003" TOO_MANY_ROWS,
    b"P0004" ASSERT_FAILURE,
    b"XX000" INTERNAL_ERROR,
    b"XX001" DATA_CORRUPTED,
}
