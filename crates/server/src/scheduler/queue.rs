//! The order in which a pool polls sessions.
//!
//! A *regular* has been keeping to short statements. Regulars go first, but only so many in a row while another session
//! waits. So when thousands of jobs begin at once, and none has yet shown itself to be long, they take only a small
//! part of the threads' time.

use std::collections::VecDeque;

/// The first statement of a job takes several times as long as a small transaction.
const REGULARS_IN_A_ROW_MAX: usize = 8;

pub struct Queue<T> {
    /// By whether they are regulars.
    waiting: [VecDeque<T>; 2],
    regulars_in_a_row: usize,
}

impl<T> Queue<T> {
    pub fn new() -> Queue<T> {
        Queue { waiting: Default::default(), regulars_in_a_row: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, session: T, is_regular: bool) {
        self.waiting[usize::from(is_regular)].push_back(session);
    }

    pub fn pop(&mut self) -> Option<T> {
        let is_regulars_turn = self.regulars_in_a_row < REGULARS_IN_A_ROW_MAX;
        [is_regulars_turn, !is_regulars_turn].into_iter().find_map(|is_regular| {
            let session = self.waiting[usize::from(is_regular)].pop_front()?;
            self.regulars_in_a_row = if is_regular { self.regulars_in_a_row + 1 } else { 0 };
            Some(session)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regulars_pass_a_crowd_but_do_not_keep_it_out() {
        let mut queue = Queue::new();
        ('a'..='e').for_each(|newcomer| queue.push(newcomer, false));
        ('P'..='Z').for_each(|regular| queue.push(regular, true));
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop())), "PQRSTUVWaXYZbcde");
        assert!(queue.is_empty());
    }
}
