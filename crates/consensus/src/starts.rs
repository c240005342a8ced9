//! The latest starts of voters. A voter that has started again may have another disk, so whoever hears of a start
//! forgets what that voter had acknowledged, and hangs up on it in case an older process's words are still arriving.
//!
//! Of five voters, one that starts need hear from only three, and the leader may not be among them. So starts are
//! passed on, ahead of Raft's messages. Any quorum that counts the old process also counts one of the three. Either
//! that one spoke before it answered, and its answer covers what it said, or the news of the start comes with it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::members::VoterId;

const PASSED_ON_MAX: usize = 16;
/// Many more are remembered, or two voters could tell each other of old starts for ever.
const REMEMBERED_MAX: usize = 1024;

/// Drawn each time that a voter begins to join its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

pub type Start = (VoterId, Incarnation);

/// Newest first.
#[derive(Default)]
pub struct Starts(VecDeque<Start>);

impl Starts {
    /// Returns whether it is news.
    pub fn note(&mut self, start: Start) -> bool {
        let is_news = !self.0.contains(&start);
        if is_news {
            self.0.truncate(REMEMBERED_MAX - 1);
            self.0.push_front(start);
        }
        is_news
    }

    pub fn newest(&self) -> Option<Start> {
        self.0.front().copied()
    }

    /// Oldest first, as they are to be noted.
    pub fn latest(&self) -> Vec<Start> {
        self.0.iter().take(PASSED_ON_MAX).rev().copied().collect()
    }
}
