//! Reading by column, through sieves and under the keys of joins, changes no answer.

use std::sync::Arc;

use freshet_store::Snapshot;
use freshet_types::{Change, Interval, Lsn, Numeric, Op, Table, Type, Value, Xid, row};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::MB;
use super::fixture::Fixture;

const COLUMNS: [(&str, Type); 13] = [
    ("id", Type::Int8),
    ("tail", Type::Text),
    ("k", Type::Int4),
    ("day", Type::Date),
    ("price", Type::Numeric(Some((12, 2)))),
    ("loose", Type::Numeric(None)),
    ("state", Type::Text),
    ("note", Type::Text),
    ("flag", Type::Bool),
    ("ratio", Type::Float8),
    ("token", Type::Uuid),
    ("blob", Type::Bytea),
    ("span", Type::Interval),
];

/// `{0}` hides a join's key from the scans.
const QUERIES: [&str; 25] = [
    "SELECT * FROM t ORDER BY id, tail",
    "SELECT count(*) FROM t",
    "SELECT * FROM t WHERE id BETWEEN 300 AND 1700 AND k < 5 ORDER BY 1, 2",
    "SELECT id, note FROM t WHERE id IN (1, 500, 501, 2999, 9000) ORDER BY 1, 2",
    "SELECT * FROM t WHERE state = 'paid' AND price > 700 ORDER BY 1, 2",
    "SELECT id, state FROM t WHERE state IS NULL OR state LIKE 'o%' ORDER BY 1, 2",
    "SELECT id, day FROM t WHERE day >= '2000-03-01' AND day < '2000-04-01' ORDER BY 1, 2",
    "SELECT id, k FROM t WHERE k > 90 AND note LIKE '%7%' AND flag ORDER BY 1, 2",
    "SELECT count(*), sum(price), sum(loose) FROM t WHERE k <> 0 AND 100 / k > 10",
    "SELECT count(*) FROM t WHERE state <> 'paid' AND 1 / (length(state) - 4) > 0",
    "SELECT state, count(*), min(ratio), count(span) FROM t WHERE k < id % 30 GROUP BY 1 ORDER BY 1",
    "SELECT id, late FROM t WHERE late = 7 AND k < 20 ORDER BY 1",
    "SELECT a.id, b.* FROM t a JOIN t b ON b.id{0} = a.k{0} WHERE a.id = 40 ORDER BY 1, 2, 3",
    "SELECT a.id, b.id FROM t a JOIN t b ON b.k{0} = a.k{0} WHERE a.id < 4 ORDER BY 1, 2",
    "SELECT a.id, b.id FROM t a LEFT JOIN t b ON b.id{0} = a.k{0} AND b.flag WHERE a.id < 60 ORDER BY 1, 2",
    "SELECT count(*) FROM t a WHERE id < 50 AND NOT EXISTS (SELECT FROM t b WHERE b.k{0} = a.id{0} AND b.flag)",
    "SELECT count(*) FROM t WHERE id < 50 AND id{0} NOT IN (SELECT k{0} FROM t WHERE k IS NOT NULL OR id = 7)",
    "SELECT a.id, n FROM t a JOIN (SELECT k, count(*) n FROM t GROUP BY k) g ON g.k{0} = a.k{0} WHERE a.id < 9 ORDER BY 1, 2",
    "SELECT count(*), count(c.id) FROM t a JOIN t b ON b.k{0} = a.k{0} LEFT JOIN t c ON c.id{0} = b.k{0} WHERE a.id < 3",
    "SELECT count(*) FROM t a JOIN (SELECT id, k FROM t ORDER BY id, tail LIMIT 90) b ON b.k{0} = a.k{0} WHERE a.id < 9",
    "SELECT count(*), max(note), sum(late), count(token) FROM t WHERE day >= '2000-03-01' AND state = 'paid'",
    // These rely on the order of a scan that is beneath an aggregate.
    "SELECT count(*), max(n) FROM (SELECT id, count(*) n FROM t GROUP BY id) g",
    "SELECT md5(string_agg(id::text, ',' ORDER BY id)) FROM t",
    "SELECT md5(array_agg(id)::text) FROM (SELECT id FROM t ORDER BY id) s",
    "SELECT sum(id * n) FROM (SELECT id, rank() OVER (ORDER BY id) n FROM t) s",
];

struct History {
    fixture: Fixture,
    table: Table,
    random: SmallRng,
    end: Lsn,
    /// Keys have this in common, so that some are long.
    tail: String,
    null_odds: f64,
}

impl History {
    fn new(seed: u64) -> History {
        let fixture = Fixture::with_segments(64 * MB, [64 << 10, 1 << 20][seed as usize % 2]);
        let mut table = fixture.table("t", &[&COLUMNS[..], &[("late", Type::Int4)]].concat(), 2);
        // As if a column had been dropped, and this one added with a default.
        (table.columns[13].gap, table.columns[13].missing) = (1, Value::Int(7));
        fixture.define(&table);
        let (end, tail) = (fixture.store.applied(), "x".repeat([0, 12, 40][seed as usize % 3]));
        let null_odds = [0.0, 0.1, 0.1, 0.95][seed as usize % 4];
        History { fixture, table, random: SmallRng::seed_from_u64(seed), end, tail, null_odds }
    }

    fn changes(&mut self, count: usize) -> Vec<u8> {
        let (random, mut changes) = (&mut self.random, Vec::new());
        let (first, is_scattered, is_late) = (random.random_range(0..2500), random.random(), random.random_bool(0.3));
        let delete_odds = [0.0, 0.0, 0.2][random.random_range(0..3)];
        for step in 0..count as i64 {
            let id = if is_scattered { random.random_range(0..3000) } else { first + step };
            let mut values = vec![
                Value::Int(id),
                Value::Text(format!("{}{}", self.tail, random.random_range(0..20) / 19)),
                Value::Int(random.random_range(0..100)),
                Value::Date(id as i32 / 10),
                Value::Numeric(Numeric { digits: random.random_range(0..100_000), scale: 2 }),
                Value::Numeric(Numeric { digits: 5 << random.random_range(0..70), scale: random.random_range(0..3) }),
                Value::Text(["open", "paid", "", "überfällig"][random.random_range(0..4)].into()),
                Value::Text(random.random::<u32>().to_string()),
                Value::Bool(random.random()),
                Value::Float(random.random()),
                Value::Uuid(random.random()),
                Value::Bytes(vec![random.random(); random.random_range(0..3)]),
                Value::Interval(Interval::from_bytes([random.random_range(0..2); 16])),
                Value::Text("dropped".into()),
                Value::Int(random.random_range(0..9)),
            ];
            values[2..].iter_mut().filter(|_| random.random_bool(self.null_odds)).for_each(|it| *it = Value::Null);
            let (op, mut bytes) = (if random.random_bool(delete_odds) { Op::Delete } else { Op::Update }, Vec::new());
            row::encode(&values[..if op == Op::Delete { 0 } else { 13 + 2 * usize::from(is_late) }], &mut bytes);
            Change { op, table: self.table.id, key: &self.table.key_of(&values), row: &bytes }.encode(&mut changes);
        }
        changes
    }

    fn reserve(&mut self, bytes: usize) -> Lsn {
        self.end = self.end + bytes as u64;
        Lsn(self.end.0 - bytes as u64)
    }

    fn small(&mut self, rows: usize) {
        let changes = self.changes(rows);
        let start = self.reserve(changes.len() + 1);
        self.fixture.store.apply(&[(start, changes.into())]).unwrap();
        self.fixture.store.publish(self.end, self.end).unwrap();
    }

    /// It rolls parts of itself back, and may abort.
    fn job(&mut self, parts: usize) {
        let (xid, store) = (Xid(self.reserve(1)), self.fixture.store.clone());
        store.begin(xid).unwrap();
        for part in 0..parts {
            let changes = self.changes(if part == 0 { 2500 } else { 400 });
            let (start, length) = (self.reserve(changes.len()), changes.len() as u64);
            store.seal(xid, &[(start, changes.into())]).unwrap();
            if self.random.random_bool(0.25) {
                store.cut(xid, start + self.random.random_range(0..length)..self.reserve(1)).unwrap();
            }
        }
        self.reserve(1);
        if self.random.random_bool(0.85) { store.commit(xid, self.end) } else { store.abort(xid, self.end) }.unwrap();
        store.publish(self.end, self.end).unwrap();
    }

    async fn fold(&self) {
        self.fixture.store.snapshot().note_rows_scanned(self.table.id, 1 << 30);
        self.fixture.store.flush().unwrap();
        self.fixture.store.vacuum().await.unwrap();
    }

    async fn check(&self, snapshot: &Snapshot, sql: &str, seed: u64) {
        let (fixture, plain) = (&self.fixture, sql.replace("{0}", ""));
        let by_row = fixture.view_by_row(snapshot.clone());
        let expected = fixture.try_query_in(by_row.clone(), &sql.replace("{0}", " + 0"), &[]).await;
        for view in [Arc::new(snapshot.clone()), by_row].into_iter().take(if plain == sql { 1 } else { 2 }) {
            let found = fixture.try_query_in(view, &plain, &[]).await;
            let [found, expected] = [&found, &expected].map(|it| it.as_ref().map_err(|error| error.state));
            assert!(found == expected, "seed {seed}: {plain}");
        }
    }
}

#[tokio::test]
async fn columns_and_rows_give_the_same_answers_through_random_histories() {
    let seeds = std::env::var("SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (mut history, mut snapshots) = (History::new(seed), Vec::new());
        history.job(1);
        for step in 0..10 {
            match history.random.random_range(0..8) {
                0 => history.job(1),
                1 => history.job(7),
                2 => history.small(3000),
                3 | 4 => history.small(25),
                _ => history.fold().await,
            }
            snapshots.retain(|_| history.random.random_bool(0.5));
            snapshots.push(history.fixture.store.snapshot());
            for snapshot in &snapshots {
                for sql in QUERIES[..1].iter().chain(QUERIES[1..].iter().skip(step % 3).step_by(3)) {
                    history.check(snapshot, sql, seed).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn a_join_with_few_keys_looks_them_up() {
    let fixture = super::events(64 * MB, 50_000);
    let sql = "SELECT b.id, b.kind FROM events a JOIN events b ON b.id = a.kind WHERE a.id IN (3, 5) ORDER BY 1";
    // The first query also takes a sample of the table.
    fixture.query(sql).await;
    fixture.take_read();
    assert_eq!(fixture.query(sql).await, ["3|3", "5|5"]);
    assert_eq!(fixture.take_read(), 4);
}
