//! Reconnects, spills, nested rollbacks, TOASTed values and changes of key, in random combination.
//! `SOURCE_SEEDS=0..100` tries more.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Trio;
use crate::harness::sql;

const JOBS: usize = 3;
const STEPS: usize = 120;
/// Each job has its own keys, so none waits for another.
const KEYS_PER_JOB: usize = 100_000;

#[tokio::test]
async fn random_jobs_leave_the_replica_as_they_leave_the_source() {
    let seeds = std::env::var("SOURCE_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("SOURCE_SEEDS is a range");
    let table = "CREATE TABLE items (id int PRIMARY KEY, n int, body text);
                 ALTER TABLE items REPLICA IDENTITY FULL, ALTER body SET STORAGE EXTERNAL";
    let mut trio = Trio::start(table).await;
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        play(&mut trio, &mut StdRng::seed_from_u64(seed)).await;
        trio.assert_same("items").await;
        trio.run("TRUNCATE items").await;
    }
    assert_eq!(trio.decoder.log().matches("the copy is whole").count(), 1, "a fresh copy would hide a mistake");
}

async fn play(trio: &mut Trio, dice: &mut StdRng) {
    let mut jobs = Vec::new();
    for _ in 0..JOBS {
        jobs.push((trio.begin("").await, 0));
    }
    for step in 0..STEPS {
        let number = dice.random_range(0..JOBS);
        let (job, depth) = &mut jobs[number];
        // More than 4,096 spilled changes are what makes the source forget a rollback.
        let (first, rows) =
            (number * KEYS_PER_JOB + dice.random_range(0..8000), [1, 40, 6000, 6000][dice.random_range(0..4)]);
        let (keys, series) = (format!("id >= {first} AND id < {first} + {rows}"), format!("{first}, {first} + {rows}"));
        let upsert = format!(
            "INSERT INTO items SELECT g, {step}, repeat(md5(g::text), CASE g % 200 WHEN 0 THEN 100 ELSE 1 END)
             FROM generate_series({series}) g ON CONFLICT (id) DO UPDATE SET n = excluded.n"
        );
        let statement = match dice.random_range(0..100) {
            0..20 => upsert,
            20..32 => format!("UPDATE items SET n = n + {step} WHERE {keys}"),
            32..42 => format!(
                "DELETE FROM items WHERE id - 20000 >= {first} AND id - 20000 < {first} + {rows};
                 UPDATE items SET id = id + 20000 WHERE {keys}"
            ),
            42..46 => format!("DELETE FROM items WHERE {keys}"),
            46..68 => {
                *depth += 1;
                format!("SAVEPOINT s{depth}; {}", if dice.random() { &upsert } else { "" })
            }
            68..80 if *depth > 0 => {
                *depth = dice.random_range(1..=*depth);
                format!("ROLLBACK TO s{depth}")
            }
            80..85 if *depth > 0 => {
                *depth = dice.random_range(0..*depth);
                format!("RELEASE s{}", *depth + 1)
            }
            85..90 => {
                *depth = 0;
                sql(job, if dice.random_bool(0.8) { "COMMIT; BEGIN" } else { "ROLLBACK; BEGIN" }).await;
                trio.assert_same("items").await;
                continue;
            }
            90..96 => {
                trio.reconnect().await;
                if *depth == 0 || dice.random_bool(0.3) {
                    continue;
                }
                format!("INSERT INTO items VALUES (-1 - {first}); ROLLBACK TO s{depth}")
            }
            96..98 => {
                trio.decoder.restart().await;
                continue;
            }
            _ => continue,
        };
        sql(job, &statement).await;
    }
    for (job, _) in jobs {
        sql(&job, "COMMIT").await;
    }
}
