//! The allocator and its settings. It replaces `malloc` too, and so serves RocksDB.
//!
//! `--memory` bounds resident memory, so the allocator must not sit on what has been freed, even
//! with a thread for each connection. The settings are compiled into the program, so that they
//! hold however it was built. The variable `MALLOC_CONF` overrides them one by one.

use std::ffi::CStr;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Few arenas, small thread caches, prompt purging and no huge pages. Blocks of
/// `oversize_threshold` bytes share one arena, so that a wide row reuses what the last one freed.
const SETTINGS: &CStr = c"narenas:8,\
    tcache_max:4096,\
    tcache_ncached_max:1-256:16|257-1024:4|1025-4096:2,\
    oversize_threshold:2097152,\
    dirty_decay_ms:500,\
    muzzy_decay_ms:0,\
    max_background_threads:1,\
    thp:never";

/// jemalloc reads this symbol, a `const char *`, before `main` (see `obtain_malloc_conf` in its
/// source). Its own definition is weak, so ours takes that one's place.
#[allow(unsafe_code, reason = "the symbol has the type that jemalloc declares, and is never written")]
#[unsafe(export_name = "malloc_conf")]
static MALLOC_CONF: &u8 = &SETTINGS.to_bytes_with_nul()[0];
