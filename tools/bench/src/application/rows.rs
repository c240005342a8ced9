//! The application's data. Every row is a function of its key and of its revision, which is how many
//! times it has been written since the load. So a reader can work out what any answer must be.
//!
//! A row is its values as PostgreSQL prints them in UTC, in the order of the table's columns. No value
//! needs escaping, for COPY or in quotes. `jsonb` keys are in PostgreSQL's order: the shortest first.

use chrono::DateTime;

use crate::shuffle::mix;

pub type Row = Vec<String>;

/// 2026-01-01, in seconds from 1970.
const EPOCH: i64 = 1_767_225_600;
const HOUR: i64 = 3_600;
pub const DAY: i64 = 24 * HOUR;
/// The table of events has a partition for each.
pub const EVENT_DAYS: i64 = 64;

const COUNTRIES: [&str; 12] = ["us", "us", "us", "us", "de", "de", "gb", "gb", "fr", "jp", "br", "nz"];
const STATUSES: [&str; 4] = ["placed", "packed", "shipped", "delivered"];
const METHODS: [&str; 3] = ["card", "transfer", "wallet"];

pub const TENANT_TABLES: [&str; 10] =
    ["projects", "tasks", "comments", "labels", "members", "files", "hooks", "boards", "notes", "tokens"];
pub const TENANT_ROWS: i64 = 20;
pub const TENANT_OWNERS: i64 = 5;
pub const TENANT_COLUMNS: &str = "id, owner_id, title, revision, fields, updated_at";

/// How much there is.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Sizes {
    pub accounts: i64,
    pub tenants: i64,
    pub invoices: i64,
}

impl Sizes {
    pub fn tenant_tables(&self) -> i64 {
        self.tenants * TENANT_TABLES.len() as i64
    }
}

/// Keeps the random values of different columns apart.
#[derive(Clone, Copy)]
enum Salt {
    Account,
    Order,
    Payment,
    Event,
    Invoice,
    TenantRow,
    Owner,
    Text,
}

fn hash(salt: Salt, a: i64, b: i64) -> u64 {
    mix(&[salt as u64, a as u64, b as u64])
}

fn uuid(salt: Salt, a: i64, b: i64) -> String {
    let high = hash(salt, a, b);
    print_uuid(u128::from(high) << 64 | u128::from(mix(&[high, a as u64, b as u64])))
}

pub fn print_uuid(bits: u128) -> String {
    let hex = format!("{bits:032x}");
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

/// The time that many seconds after the application's first day began.
pub fn time(seconds: i64) -> String {
    print_time(EPOCH + seconds)
}

pub fn print_time(unix_seconds: i64) -> String {
    format!("{}+00", DateTime::from_timestamp(unix_seconds, 0).unwrap_or_default().naive_utc())
}

fn pick<const N: usize>(words: [&'static str; N], hash: u64) -> &'static str {
    words[hash as usize % N]
}

/// An account, by its number from 0. Its revision is the number of orders placed since the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Account(pub i64);

impl Account {
    pub fn id(self) -> String {
        uuid(Salt::Account, self.0, 0)
    }

    pub fn email(self) -> String {
        format!("Buyer.{:x}.{}@mail{}.example", hash(Salt::Account, self.0, 1) >> 40, self.0, self.0 % 50)
    }

    pub fn name(self) -> String {
        format!("Buyer {}", self.0)
    }

    pub fn created_at(self) -> String {
        time(self.0)
    }

    fn country(self) -> &'static str {
        pick(COUNTRIES, hash(Salt::Account, self.0, 2))
    }

    /// How many orders it has at that revision.
    pub fn order_count(self, revision: i64) -> i64 {
        1 + (hash(Salt::Account, self.0, 3) % 9) as i64 + revision
    }

    /// Its orders at that revision, the oldest first.
    pub fn orders(self, revision: i64) -> impl DoubleEndedIterator<Item = Order> {
        (0..self.order_count(revision)).map(move |number| Order { account: self, number })
    }

    pub fn row(self, revision: i64) -> Row {
        let (theme, limit) = (pick(["dark", "light"], self.0 as u64), self.0 % 1000);
        vec![
            self.id(),
            self.email(),
            self.name(),
            self.country().into(),
            self.created_at(),
            format!(r#"{{"limit": {limit}, "theme": "{theme}", "notify": ["email", "sms"]}}"#),
            self.order_count(revision).to_string(),
            self.orders(revision).map(Order::amount).sum::<i64>().to_string(),
            time(self.0 + revision * HOUR),
        ]
    }
}

/// An account's order, by its number from 0. Each has one payment and one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Order {
    pub account: Account,
    pub number: i64,
}

impl Order {
    fn hash(self, salt: Salt) -> u64 {
        hash(salt, self.account.0, self.number)
    }

    pub fn id(self) -> String {
        uuid(Salt::Order, self.account.0, self.number)
    }

    pub fn payment_id(self) -> String {
        uuid(Salt::Payment, self.account.0, self.number)
    }

    pub fn amount(self) -> i64 {
        100 + (self.hash(Salt::Order) % 50_000) as i64
    }

    /// An account's later orders have later times.
    pub fn created_at(self) -> String {
        time(self.account.0 + self.number * HOUR)
    }

    /// When its event is, in seconds from the first day.
    pub fn event_second(self) -> i64 {
        (self.hash(Salt::Event) % (EVENT_DAYS * DAY) as u64) as i64
    }

    /// What only this order's event has in its payload.
    pub fn reference(self) -> String {
        format!("ref-{}-{}", self.account.0, self.number)
    }

    /// Whether its account has it at that revision.
    pub fn is_placed(self, account_revision: i64) -> bool {
        self.number < self.account.order_count(account_revision)
    }

    pub fn row(self, revision: i64) -> Row {
        let hash = self.hash(Salt::Text);
        let line = |n: u64| format!(r#"{{"sku": "sku-{}", "count": {}}}"#, mix(&[hash, n]) % 20_000, 1 + n);
        let lines = (0..=hash % 4).map(line).collect::<Vec<_>>().join(", ");
        let note = mix(&[hash, revision as u64]);
        vec![
            self.id(),
            self.account.id(),
            self.amount().to_string(),
            self.created_at(),
            pick(STATUSES, hash % 4 + revision as u64).into(),
            revision.to_string(),
            format!(r#"{{"note": "tracking {note:016x}", "lines": [{lines}]}}"#),
            time(self.account.0 + self.number * HOUR + revision * DAY),
        ]
    }

    pub fn payment_row(self) -> Row {
        let method = pick(METHODS, self.hash(Salt::Payment)).into();
        vec![self.payment_id(), self.id(), self.account.id(), self.amount().to_string(), method, self.created_at()]
    }

    pub fn event_row(self) -> Row {
        let (country, reference) = (self.account.country(), self.reference());
        vec![
            uuid(Salt::Event, self.account.0, self.number),
            self.account.id(),
            time(self.event_second()),
            format!(r#"{{"kind": "order", "country": "{country}", "reference": "{reference}"}}"#),
        ]
    }
}

/// An invoice, before any job has billed it.
pub fn invoice_row(number: i64, sizes: &Sizes) -> Row {
    let hash = hash(Salt::Invoice, number, 1);
    let part = |n: u64| format!("; freight item {:016x} at {} cents", mix(&[hash, n]), mix(&[n, hash]) % 10_000);
    vec![
        uuid(Salt::Invoice, number, 0),
        number.to_string(),
        Account((hash % sizes.accounts as u64) as i64).id(),
        time((hash % (365 * DAY) as u64) as i64),
        "0".into(),
        format!("Invoice {number}{}", (0..5).map(part).collect::<String>()),
    ]
}

/// One of the tenants' tables, by its number from 0 among them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TenantTable(pub i64);

impl TenantTable {
    pub fn schema(self) -> String {
        format!("shop_tenant_{}", self.0 / TENANT_TABLES.len() as i64)
    }

    /// With its schema.
    pub fn name(self) -> String {
        format!("{}.{}", self.schema(), pick(TENANT_TABLES, self.0 as u64))
    }

    pub fn owner_id(self, owner: i64) -> String {
        uuid(Salt::Owner, self.0, owner)
    }

    pub fn row_id(self, row: i64) -> String {
        uuid(Salt::TenantRow, self.0, row)
    }

    /// Titles sort as their rows' numbers do.
    pub fn title(self, row: i64) -> String {
        format!("item {row:02} of table {}", self.0)
    }

    pub fn row(self, row: i64, revision: i64) -> Row {
        vec![
            self.row_id(row),
            self.owner_id(row % TENANT_OWNERS),
            self.title(row),
            revision.to_string(),
            format!(r#"{{"etag": "{:016x}", "pinned": {}}}"#, hash(Salt::Text, row, revision), revision % 2 == 0),
            time(row + revision * HOUR),
        ]
    }
}
