//! How a buffered change finds what a worker has [made of it](super::conversions).

/// Names a change among those that workers have seen. Tickets rise with the WAL.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

impl Ticket {
    /// For a change that no worker has seen. It follows all others.
    pub const NONE: Ticket = Ticket(u64::MAX);

    pub fn nth(number: u64) -> Ticket {
        Ticket(number)
    }

    pub fn plus(self, changes: u64) -> Ticket {
        Ticket(self.0.saturating_add(changes))
    }

    /// For a ticket that counts from the start of its slice, where the slice's `first` is known.
    pub fn in_slice_from(self, first: Ticket) -> Ticket {
        self.plus(first.0)
    }

    /// How many changes lie between an earlier ticket and this.
    pub fn index_from(self, first: Ticket) -> Option<usize> {
        self.0.checked_sub(first.0)?.try_into().ok()
    }
}

impl Default for Ticket {
    fn default() -> Ticket {
        Ticket::NONE
    }
}
