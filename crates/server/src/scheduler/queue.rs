//! The order in which a pool polls sessions.
//!
//! A *regular* has been keeping to short statements. Regulars and other sessions take turns, and among each the first
//! to come is served first. So when thousands of jobs begin at once, and none has yet shown itself to be long, a
//! regular waits for a few of them and not for all.

use std::collections::VecDeque;

pub struct Queue<T> {
    /// By whether they are regulars.
    waiting: [VecDeque<T>; 2],
    was_last_regular: bool,
}

impl<T> Queue<T> {
    pub fn new() -> Queue<T> {
        Queue { waiting: Default::default(), was_last_regular: false }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, session: T, is_regular: bool) {
        self.waiting[usize::from(is_regular)].push_back(session);
    }

    pub fn pop(&mut self) -> Option<T> {
        [!self.was_last_regular, self.was_last_regular].into_iter().find_map(|is_regular| {
            let session = self.waiting[usize::from(is_regular)].pop_front()?;
            self.was_last_regular = is_regular;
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
        ('X'..='Z').for_each(|regular| queue.push(regular, true));
        assert_eq!(String::from_iter(std::iter::from_fn(|| queue.pop())), "XaYbZcde");
        assert!(queue.is_empty());
    }
}
