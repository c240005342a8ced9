//! Transactions, row locks and the write-ahead log.
