//! Plays the stories of `tests/stories`, in which sessions get in each other's way.
//!
//! A line such as `a: COMMIT` is a step, and every system must give it the same outcome. A line that starts
//! with `=>` spells that outcome out, which keeps a story from passing without making its point.

use futures::StreamExt;

use super::lockstep::{Action, Lockstep};
use super::{files_in, primaries};
use crate::harness::Postgres;

const STORIES_AT_ONCE: usize = 4;

#[tokio::test]
async fn every_story_goes_as_on_postgres() {
    let postgres = Postgres::start().await;
    let plays = futures::stream::iter(files_in("stories")).for_each_concurrent(STORIES_AT_ONCE, async |path| {
        let (title, story) = (path.file_stem().unwrap().to_string_lossy(), std::fs::read_to_string(&path).unwrap());
        let primaries = primaries().await;
        postgres.create_database(&title).await;
        let (mut lockstep, mut outcome) = (Lockstep::open(&postgres, &title, &primaries).await, String::new());
        lockstep.begin_story(&title);
        for (number, line) in (1..).zip(story.lines()).filter(|(_, line)| !line.is_empty() && !line.starts_with('#')) {
            if let Some(expected) = line.strip_prefix("=> ") {
                assert_eq!(outcome, expected, "{}:{number}", path.display());
                continue;
            }
            let (name, words) = line.split_once(": ").unwrap();
            let action = if words == "cancel" { Action::Cancel } else { Action::Send(words) };
            outcome = lockstep.step(name.parse().unwrap(), action).await.to_string();
        }
    });
    plays.await;
}
