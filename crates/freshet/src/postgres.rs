//! The settings that go with a PostgreSQL `--source`, for every command that takes one.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use bytesize::ByteSize;
use freshet_postgres::{Choice, ColumnName, FrontEnd, Interruption, Obstacle, Selection, Source};
use freshet_types::TableName;

const DEFAULT_SLOT: &str = "freshet";
const SLOT_BYTES_MAX: usize = 63;

#[derive(clap::Args, Default)]
#[command(next_help_heading = "With PostgreSQL as the source")]
pub struct PostgresArgs {
    /// Replicate only these tables, named as in SQL
    #[arg(long, value_name = "TABLE,..", value_delimiter = ',', conflicts_with = "publication")]
    tables: Vec<String>,

    /// An existing publication that says which, in place of one that Freshet makes
    #[arg(long, value_name = "NAME")]
    publication: Option<String>,

    /// Leave these tables out, and their partitions
    #[arg(long, value_name = "TABLE,..", value_delimiter = ',')]
    exclude: Vec<String>,

    /// Keep these columns off the replicas. One that is named without a table is meant in all of them. *.COLUMN says that it is yet to come
    #[arg(long, value_name = "[TABLE.]COLUMN,..", value_delimiter = ',', value_parser = sql_names)]
    exclude_columns: Vec<String>,

    /// Apply no row security policy. Replicas then show every row to whoever may read its table
    #[arg(long)]
    ignore_row_security: bool,

    /// Let the source's roles log in to replicas with their own passwords. Needs --credentials
    #[arg(long)]
    source_passwords: bool,

    /// With pgoutput, run the ALTER TABLE that `source check` prints on each table that has no replica identity
    #[arg(long)]
    set_replica_identity: bool,

    /// Let go of protections that earlier settings had. A decoder that needs this says what to give
    #[arg(long, value_name = "PROTECTION,..", value_delimiter = ',')]
    lift: Vec<String>,

    /// Give the slot up, and copy afresh, rather than make the source keep more WAL than this [default: 250GB]
    #[arg(long, value_name = "SIZE", value_parser = wal_cap)]
    max_source_wal: Option<ByteSize>,

    /// How long commits wait for a standby of the source that lacks them, or "forever" [default: 5s]
    #[arg(long, value_name = "TIME", value_parser = patience)]
    standby_patience: Option<Patience>,

    /// How many connections copy large tables [default: 4 to 16, by their size]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=64))]
    copy_readers: Option<u16>,

    /// The least that a copy reads under one snapshot. Tests lower it, so that small tables have many ranges
    #[arg(long, value_name = "SIZE", default_value = "8MB", hide = true)]
    copy_range: ByteSize,

    /// The name of the replication slot, which also begins that of the publication that Freshet makes
    #[arg(long, value_name = "NAME", default_value = DEFAULT_SLOT, value_parser = slot_name)]
    slot: String,

    /// How to read the source's changes. To change it costs a fresh copy
    #[arg(long, value_name = "HOW", value_enum, default_value_t)]
    read: Read,

    /// Where replicas lack a collation of the source's, let them use another, unchecked, as in default=C
    #[arg(long, value_name = "COLLATION=OTHER,..", value_delimiter = ',', value_parser = stand_in)]
    collation_stand_in: Vec<(String, String)>,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
enum Read {
    /// What the directory has. For a new one, wal if the server allows it, the link is local or verified, and no column is lost
    #[default]
    Auto,
    /// The source decodes its changes, for a logical slot
    Pgoutput,
    /// The decoder reads the source's physical WAL, which is faster and costs the source less
    Wal,
}

/// A time to wait. `None` is for ever.
#[derive(Clone, Copy)]
struct Patience(Option<Duration>);

impl fmt::Display for Patience {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(time) => humantime::format_duration(time).fmt(f),
            None => f.write_str("forever"),
        }
    }
}

/// A standby that is not awaited is asked twice a second, so a shorter patience would never see it current.
fn patience(text: &str) -> Result<Patience, &'static str> {
    match humantime::parse_duration(text) {
        _ if text == "forever" => Ok(Patience(None)),
        Ok(time) if (1..=86_400).contains(&time.as_secs()) => Ok(Patience(Some(time))),
        _ => Err("give a time from 1s to 1d, or forever"),
    }
}

/// A source that can be followed.
pub struct Checked {
    /// At the host that a decoder would follow now.
    pub source: Source,
    pub choice: Choice,
    /// The chosen tables, each with what would have it set aside.
    pub tables: Vec<(String, Option<Obstacle>)>,
}

impl PostgresArgs {
    pub fn source(&self, url: &str) -> anyhow::Result<Source> {
        let selection = match &self.publication {
            Some(name) => Selection::Publication(name.clone()),
            None if self.tables.is_empty() => Selection::All,
            None => Selection::Tables(self.tables.clone()),
        };
        let server =
            url.parse().context("cannot use --source, which takes a URL such as postgres://user@host:5432/database")?;
        if let Some(name) = self.exclude.iter().find(|name| TableName::parse(name).is_none()) {
            bail!("--exclude takes tables named as in SQL, and {name} is not one");
        }
        let (excluded, ignores_row_security) = (self.exclude.clone(), self.ignore_row_security);
        let excluded_columns = self.exclude_columns.iter().map(|name| column_name(name)).collect::<Result<_, _>>()?;
        let future_columns = self.exclude_columns.iter().filter(|name| of_any_table(name).is_some());
        let collation_stand_ins = self.collation_stand_in.iter().cloned().collect();
        let lifted_columns = self.lift.iter().filter_map(|text| text.strip_prefix("exclude-columns="));
        Ok(Source {
            server,
            slot: self.slot.clone(),
            read: match self.read {
                Read::Auto => None,
                Read::Pgoutput => Some(FrontEnd::Pgoutput),
                Read::Wal => Some(FrontEnd::Wal),
            },
            wal_bytes_max: self.max_source_wal.unwrap_or(ByteSize::gb(250)).as_u64(),
            standby_patience: self.standby_patience.map_or(Some(freshet_postgres::STANDBY_PATIENCE), |it| it.0),
            copy_readers: self.copy_readers,
            range_bytes_min: self.copy_range.as_u64(),
            selection,
            excluded,
            excluded_columns,
            future_columns: future_columns.map(|name| column_name(name)).collect::<Result<_, _>>()?,
            ignores_row_security,
            follows_passwords: self.source_passwords,
            verifier_key: None,
            sets_replica_identity: self.set_replica_identity,
            lifted: self.lift.iter().map(|text| protection(text)).collect::<Result<_, _>>()?,
            lifted_columns: lifted_columns.map(column_name).collect::<Result<_, _>>()?,
            collation_stand_ins,
            seen: Default::default(),
        })
    }

    /// For any other source, which would ignore them. `--read` may come from the environment of a whole machine.
    pub fn check_are_absent(&self) -> anyhow::Result<()> {
        let given: toml::Table = self.config("").parse()?;
        let mut flags = given.keys().filter(|key| !["source", "read", "slot"].contains(&key.as_str()));
        match flags.next().map(String::as_str).or((self.slot != DEFAULT_SLOT).then_some("slot")) {
            Some(flag) => bail!("--{flag} is for a PostgreSQL source; give --source its URL, or leave the flag out"),
            None => Ok(()),
        }
    }

    /// At the host that a decoder would follow now.
    pub async fn chosen_source(&self, url: &str) -> anyhow::Result<Source> {
        let source = self.source(url)?;
        crate::pooler::refuse_shared_sessions(&source.server).await?;
        Ok(freshet_postgres::choose_host(&source).await?)
    }

    /// What a new decoder would do, or an error that says what to change.
    pub async fn check(&self, url: &str) -> anyhow::Result<Checked> {
        let source = self.chosen_source(url).await?;
        let checked = async {
            let choice = freshet_postgres::choose_front_end(&source).await?;
            Ok(Checked { tables: freshet_postgres::check(&source).await?, choice, source: source.clone() })
        };
        checked.await.map_err(|problems: Interruption| {
            let listed = problems.to_string().replace('\n', "\n  - ");
            anyhow!("Freshet cannot follow {} as it is:\n  - {listed}", source.server)
        })
    }

    /// Fails unless these keep off the replicas all that an earlier [`PostgresArgs::config`] did.
    pub fn check_keep(&self, url: &str, config: &str, is_alone: bool) -> anyhow::Result<()> {
        #[derive(Default, serde::Deserialize)]
        #[serde(default, rename_all = "kebab-case")]
        struct Earlier {
            tables: Vec<String>,
            publication: Option<String>,
            exclude: Vec<String>,
            exclude_columns: Vec<String>,
            ignore_row_security: bool,
        }
        let unreadable = |_| anyhow!("the settings that this directory was last started with cannot be read");
        let Earlier { tables, publication, exclude, exclude_columns, ignore_row_security } =
            toml::from_str(config).map_err(unreadable)?;
        let (read, defaults) = (self.read, PostgresArgs::default());
        let earlier =
            PostgresArgs { tables, publication, exclude, exclude_columns, ignore_row_security, read, ..defaults };
        let (earlier, now) = (earlier.source(url)?.choices(), self.source(url)?.choices());
        now.check_keep(&earlier, &self.lift, is_alone).map_err(anyhow::Error::msg)
    }

    /// A decoder's `--config` file.
    pub fn config(&self, url: &str) -> String {
        let mut settings = toml::toml! { source = url };
        settings.insert("slot".into(), self.slot.clone().into());
        let read = clap::ValueEnum::to_possible_value(&self.read).filter(|_| self.read != Read::default());
        settings.extend(read.map(|read| ("read".into(), read.get_name().into())));
        settings.extend(self.publication.clone().map(|name| ("publication".into(), name.into())));
        settings.extend((!self.tables.is_empty()).then(|| ("tables".into(), self.tables.clone().into())));
        settings.extend((!self.exclude.is_empty()).then(|| ("exclude".into(), self.exclude.clone().into())));
        let columns = &self.exclude_columns;
        settings.extend((!columns.is_empty()).then(|| ("exclude-columns".into(), columns.clone().into())));
        settings.extend(self.ignore_row_security.then(|| ("ignore-row-security".into(), true.into())));
        settings.extend(self.source_passwords.then(|| ("source-passwords".into(), true.into())));
        settings.extend(self.set_replica_identity.then(|| ("set-replica-identity".into(), true.into())));
        settings.extend((!self.lift.is_empty()).then(|| ("lift".into(), self.lift.clone().into())));
        let stand_ins: Vec<_> = self.collation_stand_in.iter().map(|(name, other)| format!("{name}={other}")).collect();
        settings.extend((!stand_ins.is_empty()).then(|| ("collation-stand-in".into(), stand_ins.into())));
        settings.extend(self.max_source_wal.map(|size| ("max-source-wal".into(), size.as_u64().to_string().into())));
        settings.extend(self.standby_patience.map(|it| ("standby-patience".into(), it.to_string().into())));
        settings.extend(self.copy_readers.map(|count| ("copy-readers".into(), i64::from(count).into())));
        settings.to_string()
    }
}

/// Whether `source` names a PostgreSQL server, by a URL or by libpq's keywords, and not Freshet's voters.
pub fn is_url(source: &str) -> bool {
    freshet_net::sql_client::is_connection_string(source)
}

/// The column of an entry `*.COLUMN`, which may be one that no table has yet.
fn of_any_table(text: &str) -> Option<&str> {
    text.trim_start().strip_prefix("*.").filter(|column| TableName::parse(&format!("any.{column}")).is_some())
}

/// A column may be excluded before it exists, so nothing else might tell that `a;b`, `'a'` or `*_hash` matches none.
fn sql_names(text: &str) -> Result<String, String> {
    let mut words = of_any_table(text)
        .unwrap_or(text)
        .split('"')
        .step_by(2)
        .flat_map(|unquoted| unquoted.split('.'))
        .map(str::trim);
    // SQL takes any character beyond ASCII in a name, but these are an editor's quotes or another script's separators.
    let is_odd = |it: char| (it.is_ascii_punctuation() && !"_$".contains(it)) || "“”„‘’«»，；、".contains(it);
    let odd_in = |word: &str| word.starts_with('$').then_some('$').or(word.chars().find(|&it| is_odd(it)));
    match words.find_map(odd_in) {
        Some(odd) => Err(format!("a name with {odd:?} in it needs double quotes; put commas between names")),
        None => Ok(text.into()),
    }
}

/// A bare number is bytes. Under so low a cap the decoder would copy all tables again and again.
fn wal_cap(text: &str) -> Result<ByteSize, String> {
    let cap: ByteSize = text.parse()?;
    if cap < ByteSize::mb(1) { Err("give at least 1MB, with its unit, as in 100GB".into()) } else { Ok(cap) }
}

fn column_name(text: &str) -> anyhow::Result<ColumnName> {
    if let Some(alone) = TableName::parse(&format!("any.{}", of_any_table(text).unwrap_or(text))) {
        return Ok(ColumnName { schema: String::new(), table: String::new(), column: alone.table.into() });
    }
    // A quoted name may have a dot in it, so each dot is tried.
    let split = |(dot, _)| Some((TableName::parse(&text[..dot])?, TableName::parse(&text[dot + 1..])?));
    let (table, column) = (text.rmatch_indices('.').find_map(split))
        .with_context(|| format!("--exclude-columns takes names such as users.password, and {text} is not one"))?;
    Ok(ColumnName { schema: table.schema.into(), table: table.table.into(), column: column.table.into() })
}

/// As the decoder spells it. A name may be given in any way that its own flag takes.
fn protection(text: &str) -> anyhow::Result<String> {
    let spelled = match text.split_once('=') {
        Some(("exclude", table)) => TableName::parse(table).map(|table| format!("exclude={table}")),
        Some(("exclude-columns", column)) => Some(format!("exclude-columns={}", column_name(column)?)),
        _ => ["tables", "row-security"].contains(&text).then(|| text.to_owned()),
    };
    spelled.with_context(|| {
        format!(
            "--lift takes tables, row-security, exclude=TABLE and exclude-columns=COLUMN, and {text} is none of them"
        )
    })
}

fn stand_in(text: &str) -> Result<(String, String), &'static str> {
    let (name, other) = text.split_once('=').ok_or("name two collations of the source's, as in default=C")?;
    Ok((name.to_owned(), other.to_owned()))
}

fn slot_name(text: &str) -> Result<String, &'static str> {
    let is_plain = text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    match is_plain && (1..=SLOT_BYTES_MAX).contains(&text.len()) {
        true => Ok(text.to_owned()),
        false => Err("use up to 63 lower-case letters, digits and underscores"),
    }
}
