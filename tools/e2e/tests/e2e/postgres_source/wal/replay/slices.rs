//! The stream is the same, byte for byte, for any number of workers and any size of slice.
//!
//! Workers convert rows by guesses that are some slices old. So the story keeps changing how the same
//! file is read, and a session that restarts finds all the rest of it waiting as one backlog.

use super::recording::Recording;
use super::search::FOLLOWING;
use super::session::{Checkpoints, Durable, Fault, Manner, Outcome, Session, Slicing};
use super::source;

/// `load` adds sixty rows, of which some are compressed and some are in chunks.
const TABLES: &str = "
    CREATE TABLE keyed (id int CONSTRAINT key PRIMARY KEY, n int, note text, spare text DEFAULT 'spare');
    CREATE INDEX ON keyed (n);
    CREATE TABLE counted (id int, n int, note text); ALTER TABLE counted REPLICA IDENTITY FULL;
    CREATE TABLE placed (LIKE counted);
    CREATE FUNCTION note(id int) RETURNS text LANGUAGE sql RETURN CASE
        WHEN id % 19 = 0 THEN (SELECT string_agg(md5((id * g)::text), '') FROM generate_series(1, 200) g)
        WHEN id % 23 = 0 THEN repeat(id::text, 3000)
        ELSE repeat(md5(id::text), 8) END;
    CREATE PROCEDURE load(name text, first int) LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('INSERT INTO %I (id, n, note) SELECT g, 0, note(g) FROM generate_series($1, $1 + 59) g', name)
        USING first;
    END $$;";

const STORY: &str = "
    c: CALL load('keyed', 100); CALL load('counted', 100); CALL load('placed', 100)
    a: BEGIN; CALL load('keyed', 200); SAVEPOINT s; CALL load('keyed', 300); CALL load('counted', 300)
    c: UPDATE placed SET n = 1; DELETE FROM placed WHERE id % 3 = 0; UPDATE counted SET n = 1 WHERE id % 2 = 0
    a: ROLLBACK TO s; UPDATE keyed SET id = -id WHERE id >= 200; CALL load('keyed', 300); COMMIT
    c: ALTER TABLE keyed DROP spare
    c: UPDATE keyed SET n = 2
    c: INSERT INTO keyed SELECT g, 3, note(g + 1) FROM generate_series(130, 199) g ON CONFLICT (id) DO UPDATE SET n = 4
    b: BEGIN; CALL load('keyed', 400); SAVEPOINT s; ALTER TABLE keyed ADD m int DEFAULT 7; CALL load('keyed', 500)
    b: ROLLBACK TO s; CALL load('keyed', 500); ALTER TABLE keyed ADD k int DEFAULT 8; CALL load('keyed', 600); COMMIT
    a: BEGIN; TRUNCATE counted; CALL load('counted', 100); TRUNCATE counted; CALL load('counted', 200)
    c: COPY (SELECT g, 5, note(g) FROM generate_series(700, 900) g) TO PROGRAM 'cat > rows'
    c: COPY placed FROM 'rows'
    a: COPY counted FROM 'rows'; COMMIT
    b: BEGIN; CALL load('counted', 300); PREPARE TRANSACTION 'b'
    c: BEGIN; CALL load('placed', 1000)
    RESTART
    c: ALTER TABLE keyed ALTER n TYPE bigint USING n + 1; CALL load('keyed', 700)
    b: COMMIT PREPARED 'b'
    a: BEGIN; CALL load('placed', 200); SELECT pg_switch_wal(); CALL load('placed', 300); COMMIT
    c: DELETE FROM keyed WHERE id % 2 = 0; DELETE FROM counted WHERE id % 2 = 0";

/// Each with a size of slice.
const WORKERS: [(usize, usize); 4] = [(1, 9 << 10), (2, 17 << 10), (5, 12 << 10), (3, 60 << 10)];
const RESTARTS: usize = 4;

/// Runs a session with no worker and with each of [`WORKERS`]. Returns the first, and adds up the rows from workers.
fn compare(recording: &Recording, manner: Manner, durable: &Durable, fault: Fault, rows: &mut [u64; 4]) -> Outcome {
    let alone = Session::run(recording, manner, durable.clone(), fault);
    for ((workers, slice_bytes), rows) in WORKERS.into_iter().zip(rows) {
        let slicing = manner.slicing.map(|slicing| Slicing { workers, slice_bytes, ..slicing });
        let helped = Session::run(recording, Manner { slicing, ..manner }, durable.clone(), fault);
        let differing = alone.stream.iter().zip(&helped.stream).position(|(one, other)| one != other);
        assert_eq!((differing, helped.stream.len()), (None, alone.stream.len()), "{manner:?} and {slicing:?}");
        *rows += helped.rows_from_workers;
    }
    alone
}

/// The same through the story's restart. Returns what is durable after each frame.
fn compare_to_the_end(recording: &Recording, manner: Manner, durable: &Durable, rows: &mut [u64; 4]) -> Vec<Durable> {
    let Outcome { mut frames, is_done, .. } = compare(recording, manner, durable, Fault::OnlyOurs, rows);
    if !is_done {
        frames.extend(compare(recording, manner, frames.last().unwrap(), Fault::ServerCrashed, rows).frames);
    }
    frames
}

#[tokio::test]
async fn the_stream_is_the_same_for_any_number_of_workers_and_any_size_of_slice() {
    let recording = Recording::of(&mut source().await, TABLES, STORY.trim()).await;
    let restarted = recording.scenes.iter().position(|scene| scene.restarts > 0).unwrap();
    // A sender that is behind ends its messages with pages, and any other where it likes.
    for (follows_catalog, message_bytes) in [(true, 8192), (true, 3001), (false, 16384)] {
        let slicing = Some(Slicing { message_bytes, slice_bytes: 0, workers: 0 });
        let checkpoints = follows_catalog.then_some(Checkpoints::AtEveryTurn);
        let (manner, mut rows) = (Manner { follows_catalog, checkpoints, slicing, ..FOLLOWING }, [0; 4]);
        let frames = compare_to_the_end(&recording, manner, &Durable::at_first(&recording), &mut rows);
        for mut durable in frames.iter().step_by(frames.len().div_ceil(RESTARTS)).cloned() {
            durable.now = if durable.now < restarted { restarted - 1 } else { recording.scenes.len() - 1 };
            compare_to_the_end(&recording, manner, &durable, &mut rows);
        }
        println!("{manner:?}: {rows:?} rows came from workers");
        assert!(rows.iter().all(|&rows| rows > 100), "{rows:?}");
    }
}
