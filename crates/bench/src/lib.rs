//! A load generator for any system that speaks PostgreSQL's protocol.
