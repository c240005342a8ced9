//! A segment's file, and the rows that go into one.

use std::path::Path;
use std::sync::Arc;

use freshet_env::Env;
use freshet_env::sim::World;
use freshet_segments::{Cache, Head, Origin, Segment, Summary, Version, write};
use freshet_types::{Fault, Lsn, Numeric, Op, Value, row};

use crate::Target;

const PATH: &str = "/segment";
const BETWEEN_ROWS: &[u8] = b"<next row>";

/// An input takes the place of a sound segment's file. It is also cut into rows, which must come back out of a segment.
pub const COLUMNAR: Target = Target {
    name: "columnar",
    samples: || vec![sound().0, rows().join(BETWEEN_ROWS)],
    start: || {
        let summary = sound().1;
        Box::new(move |input| {
            on_a_machine(|env| {
                env.disk.create(Path::new(PATH)).and_then(|file| file.write_at(0, input)).unwrap();
                let found = read(env, Summary { file_bytes: input.len() as u64, ..summary.clone() });
                assert!(
                    cfg!(fuzzing) || found.ok().is_none_or(|found| found == rows()),
                    "damage has passed the checksums"
                );

                let rows = cut(input);
                assert_eq!(read(env, written(env, &rows)).unwrap(), rows);
            })
        })
    },
};

fn on_a_machine<T>(work: impl FnOnce(&Env) -> T) -> T {
    World::run(0, async |world| work(&world.machine("node").env()))
}

fn rows() -> Vec<Vec<u8>> {
    let row = |number: i64| {
        let (mut bytes, state) = (Vec::new(), ["open", "paid"][number as usize % 2]);
        let price = Value::Numeric(Numeric { digits: (number * number).into(), scale: 2 });
        let price = if number % 3 == 0 { Value::Null } else { price };
        row::encode(
            &[Value::Int(number), price, Value::Text(state.into()), Value::Text(number.to_string())],
            &mut bytes,
        );
        bytes
    };
    (0..40).map(row).collect()
}

fn cut(mut input: &[u8]) -> Vec<Vec<u8>> {
    let mut rows = Vec::new();
    while let Some(end) = input.windows(BETWEEN_ROWS.len()).position(|window| window == BETWEEN_ROWS) {
        rows.push(input[..end].to_vec());
        input = &input[end + BETWEEN_ROWS.len()..];
    }
    rows.push(input.to_vec());
    rows
}

fn written(env: &Env, rows: &[Vec<u8>]) -> Summary {
    let keys = Vec::from_iter((0..rows.len()).map(usize::to_be_bytes));
    let versions = (1..).zip(keys.iter().zip(rows)).map(|(position, (key, row))| Version {
        head: Head { key, position: Lsn(position), origin: Origin::Committed(Lsn(1000)), op: Op::Insert },
        row,
    });
    write(env, Path::new(PATH), &Vec::from_iter(versions)).unwrap()
}

fn sound() -> (Vec<u8>, Summary) {
    on_a_machine(|env| {
        let summary = written(env, &rows());
        let mut bytes = vec![0; summary.file_bytes as usize];
        env.disk.open(Path::new(PATH)).and_then(|file| file.read_at(0, &mut bytes)).unwrap();
        (bytes, summary)
    })
}

/// In every way that there is.
fn read(env: &Env, summary: Summary) -> Result<Vec<Vec<u8>>, Fault> {
    let numbers = Vec::from_iter(0..summary.versions as u32);
    let segment = Arc::new(Segment::new(env, PATH.into(), summary, &Cache::new(1 << 20)));
    segment.verify()?;
    segment.locate([&3_usize.to_be_bytes()[..]].into_iter())?;
    segment.may_hold_key(&3_usize.to_be_bytes())?;
    segment.sharing_cursor().seek(&3_usize.to_be_bytes())?;
    let mut columns = segment.columns(1 << 10)?;
    for place in 0..5 {
        let mut values = columns.own_values(place);
        columns.read(place, &numbers, &mut values)?;
        let values = values.finish();
        (0..numbers.len()).for_each(|row| values.cell(row).put(&mut Vec::new()));
    }
    let (mut cursor, mut rows) = (segment.cursor(), Vec::new());
    cursor.seek(&[])?;
    while cursor.head().is_some() {
        rows.push(cursor.row()?.to_vec());
        cursor.step()?;
    }
    Ok(rows)
}
