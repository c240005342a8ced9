//! Migrations and maintenance on the source while a table is being copied.
