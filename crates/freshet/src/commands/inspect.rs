//! `freshet inspect`
//!
//! It only reads, and takes no lock, so the node may be running.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use freshet_consensus::Entry;
use freshet_env::Env;
use freshet_monitor::text::size;
use freshet_types::copy::{self, Copying};
use freshet_types::mirror::Mirror;
use freshet_types::partial::PartialRow;
use freshet_types::settings::DatabaseSettings;
use freshet_types::{
    Change, Fault, Frame, Located, Lsn, Op, Record, SourceCommit, SourcePosition, Table, TableId, Value, change, row,
};

/// Of one text, key or byte string.
const CHARACTERS_SHOWN_MAX: usize = 60;

const EXAMPLES: &str = "\
Examples:
  freshet inspect /tmp/freshet/primary/wal | less
  freshet inspect --rows /tmp/freshet/d1/stream/commits/0000000000010000.log
  freshet inspect --rows /tmp/freshet/r1/stream/spools/73218.index";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A segment of a WAL or commit log (.log), a spool's index (.index), or a directory to search for them
    path: PathBuf,

    /// Print each changed row too
    #[arg(long)]
    rows: bool,
}

type Reader = fn(&Env, &Path, &mut dyn FnMut(u64, Frame)) -> Result<(), Fault>;

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut files = Vec::new();
    find(&args.path, &mut files).with_context(|| format!("cannot read {}; check the path", args.path.display()))?;
    ensure!(
        !files.is_empty(),
        "{} holds no log or spool; give a .log or .index file, or a node's data directory",
        args.path.display()
    );

    let env = Env::system();
    let mut printer = Printer { out: BufWriter::new(io::stdout().lock()), rows: args.rows };
    for (place, (path, read)) in files.iter().enumerate() {
        writeln!(printer.out, "{}", path.display())?;
        let (is_wal, mut printed) = (is_named(path.canonicalize()?.parent(), "wal"), Ok(()));
        let outcome = read(&env, path, &mut |offset, frame| {
            if printed.is_ok() {
                printed = printer
                    .stored(offset, &frame, is_wal)
                    .with_context(|| format!("{} at offset {offset}", path.display()));
            }
        });
        match outcome {
            Err(Fault::Damaged { offset: 0, .. }) if may_be_just_begun(&files, place) => {
                writeln!(printer.out, "  no header, as in a segment that has just been begun")?;
            }
            outcome => outcome?,
        }
        printed?;
    }
    Ok(printer.out.flush()?)
}

/// Whether a file is the newest of a log's several segments. That gets its name before its header.
fn may_be_just_begun(files: &[(PathBuf, Reader)], place: usize) -> bool {
    let is_of_log = |(path, _): &(PathBuf, Reader)| {
        path.parent() == files[place].0.parent() && path.extension().is_some_and(|extension| extension == "log")
    };
    is_of_log(&files[place]) && files[..place].iter().any(is_of_log) && !files[place + 1..].iter().any(is_of_log)
}

/// In the order of their names, which for segments is that of the log.
fn find(path: &Path, files: &mut Vec<(PathBuf, Reader)>) -> io::Result<()> {
    if fs::metadata(path)?.is_dir() {
        let mut entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        entries.sort();
        return entries.iter().filter(|entry| !is_named(Some(entry), "store")).try_for_each(|entry| find(entry, files));
    }
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("log")
            if path.file_stem().is_some_and(|stem| stem.as_encoded_bytes().iter().all(u8::is_ascii_hexdigit)) =>
        {
            files.push((path.to_owned(), freshet_log::inspect_segment));
        }
        Some("index") => files.push((path.to_owned(), freshet_stream::inspect_spool)),
        _ => {}
    }
    Ok(())
}

/// After a base backup, a voter's `wal` and `store` have a number too.
fn is_named(directory: Option<&Path>, part: &str) -> bool {
    directory.and_then(|it| it.file_name()?.to_str()).is_some_and(|name| name.split('-').next() == Some(part))
}

struct Printer<W> {
    out: W,
    rows: bool,
}

impl<W: Write> Printer<W> {
    fn stored(&mut self, offset: u64, stored: &Frame, is_wal: bool) -> anyhow::Result<()> {
        if !is_wal {
            return self.frame(offset, stored);
        }
        let Entry { index, term, members, frame, .. } = Entry::decode(stored)?;
        writeln!(self.out, "  entry {index} of term {term}")?;
        for member in members.iter().flat_map(|members| &members.0) {
            writeln!(
                self.out,
                "    from here on, {} {}",
                member.address,
                if member.is_learner { "learns" } else { "votes" }
            )?;
        }
        self.frame(offset, &frame)
    }

    fn frame(&mut self, offset: u64, frame: &Frame) -> anyhow::Result<()> {
        let bytes = size(frame.payload.len() as u64);
        writeln!(self.out, "  frame {}..{} at offset {offset}, {bytes}", frame.start, frame.end)?;
        frame.records()?.iter().try_for_each(|located| self.record(located))
    }

    fn record(&mut self, located: &Located) -> anyhow::Result<()> {
        let start = located.start;
        writeln!(self.out, "    {start}  {}", describe_record(located))?;
        match &located.record {
            Record::Commit { changes, .. } if self.rows => self.changes(start, changes),
            Record::Changes { run, .. } if self.rows => self.changes(start, &run.unpack()?),
            _ => Ok(()),
        }
    }

    fn changes(&mut self, start: Lsn, changes: &[u8]) -> anyhow::Result<()> {
        for positioned in change::positioned(start, changes) {
            let (position, change) = positioned?;
            writeln!(self.out, "      {position}  {}", describe_change(change)?)?;
        }
        Ok(())
    }
}

fn describe_record(located: &Located) -> String {
    match &located.record {
        Record::Commit { changes, source } => {
            format!("Commit, {} of changes{}", size(changes.len() as u64), describe_source(source))
        }
        Record::Begin => format!("Begin {}", freshet_types::Xid(located.start)),
        Record::Changes { xid, run } => {
            format!("Changes of {xid}, {} packed into {}", size(run.length.into()), size(run.packed.len() as u64))
        }
        Record::Cut { xid, from, .. } => format!("Cut of {xid}, back to {from}"),
        Record::Bookmark { xid, state } => format!("Bookmark of {xid}, {}", size(state.len() as u64)),
        Record::StreamCommit { xid, last, source } => {
            let source = describe_source(source);
            format!("StreamCommit of {xid}, through {}, checksum {:016x}{source}", last.through, last.checksum.0)
        }
        Record::StreamAbort { xid } => format!("StreamAbort of {xid}"),
        Record::Heartbeat { time } => format!("Heartbeat at {}", timestamp(time.0 as i64)),
        Record::Term { id, kept } => format!("Term {id:016x}{}", describe_kept(kept)),
        Record::Epoch { after, kept } => format!("Epoch, going on from {after}{}", describe_kept(kept)),
        Record::Running { open } => {
            let open: Vec<_> =
                open.iter().map(|(xid, progress)| format!("{xid} through {}", progress.through)).collect();
            format!("Running [{}]", open.join(", "))
        }
    }
}

fn describe_source(source: &Option<SourceCommit>) -> String {
    let Some(SourceCommit { xid, time, end }) = source else { return String::new() };
    format!(", the source's transaction {xid} at {}, ending at {end} in its WAL", timestamp(time.0 as i64))
}

fn describe_kept(kept: &[freshet_types::Xid]) -> String {
    kept.iter().map(|xid| format!(", keeps {xid}")).collect()
}

/// A log may not hold the definitions of the tables in it, so a row is shown as its bare values.
fn describe_change(change @ Change { op, table, key, row }: Change) -> anyhow::Result<String> {
    let is_catalog = table == TableId::CATALOG;
    Ok(match op {
        _ if freshet_types::balance::has_entries(&change) => "The balances of tables".into(),
        _ if freshet_types::comparison::Step::is_in(&change) => "A step of a comparison with the source".into(),
        _ if table == SourcePosition::TABLE && key != SourcePosition::KEY => "The decoder's catalog".into(),
        Op::Update if table == SourcePosition::TABLE => {
            let at = SourcePosition::from_row(row).context("a source position does not decode")?.passed;
            format!("Source position {at} in the source's WAL")
        }
        _ if table == DatabaseSettings::TABLE => "The source's settings".into(),
        _ if table == Mirror::TABLE => "The mirror of the source's catalog".into(),
        Op::Insert | Op::Update if is_catalog => {
            let Table { id, name, columns, .. } = Table::from_catalog_row(row)?;
            let columns: Vec<_> = columns.into_iter().map(|column| column.name).collect();
            format!("Define table {} as {name} ({})", id.0, columns.join(", "))
        }
        _ if table == TableId::COPIES => {
            let verb = if op == Op::Delete { "End" } else { "Begin" };
            match copy::decode(key, row)? {
                Copying::Table { table, .. } => format!("{verb} copying table {}", table.0),
                Copying::Range { table, by } => format!("{verb} copying table {} in transaction {by}", table.0),
            }
        }
        Op::Partial | Op::Moved => {
            let PartialRow { old_key, unchanged, row } = PartialRow::decode(op, row)?;
            let mut values: Vec<_> = row::decode(row)?.iter().map(describe_value).collect();
            let marked = values.iter_mut().enumerate().filter(|(place, _)| unchanged.contains(place));
            marked.for_each(|(_, value)| *value = "as before".into());
            let origin = old_key.map(|key| format!(", from key {}", hex(key))).unwrap_or_default();
            format!("Update in table {}: ({}){origin}", table.0, values.join(", "))
        }
        Op::Insert | Op::Update | Op::Copied | Op::Increment => {
            let values: Vec<_> = row::decode(row)?.iter().map(describe_value).collect();
            format!("{op:?} in table {}: ({})", table.0, values.join(", "))
        }
        Op::Delete if is_catalog => {
            format!("Drop table {}", String::from_utf8_lossy(key).trim_end_matches(char::is_control))
        }
        Op::Delete if !row.is_empty() => {
            format!("Delete in table {}: key {}, moved to {}", table.0, hex(key), hex(row))
        }
        Op::Decrement if !row.is_empty() => {
            let values: Vec<_> = row::decode(row)?.iter().map(describe_value).collect();
            format!("Decrement in table {}: ({})", table.0, values.join(", "))
        }
        Op::Delete | Op::Lock | Op::Decrement | Op::Total => format!("{op:?} in table {}: key {}", table.0, hex(key)),
    })
}

fn describe_value(value: &Value) -> String {
    const MICROS_PER_DAY: i64 = 86_400_000_000;
    match value {
        Value::Null => "NULL".into(),
        Value::Bool(value) => value.to_string(),
        Value::Int(value) => value.to_string(),
        Value::Float(value) => value.to_string(),
        Value::Numeric(number) if let Some(special) = number.to_special() => special.to_string(),
        Value::Numeric(number) => format!("{}e-{}", { number.digits }, number.scale),
        Value::Text(text) => format!("'{}'", shortened(text.escape_debug())),
        Value::Bytes(bytes) => hex(bytes),
        Value::Date(days) => timestamp(i64::from(*days).saturating_mul(MICROS_PER_DAY)),
        Value::Timestamp(micros) => timestamp(*micros),
        Value::Uuid(uuid) => hex(uuid),
        Value::Interval(it) => format!("{} months {} days {} us", it.months, it.days, it.micros),
        Value::BigNumeric(text) => shortened(text.chars()),
    }
}

fn timestamp(micros: i64) -> String {
    chrono::DateTime::from_timestamp_micros(micros).map_or(format!("{micros} µs"), |time| time.to_string())
}

fn hex(bytes: &[u8]) -> String {
    let digits =
        bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]).filter_map(|digit| char::from_digit(digit.into(), 16));
    format!("\\x{}", shortened(digits))
}

fn shortened(mut characters: impl Iterator<Item = char>) -> String {
    let shown: String = characters.by_ref().take(CHARACTERS_SHOWN_MAX).collect();
    if characters.next().is_some() { shown + "..." } else { shown }
}
