//! Runs the target named by `FUZZ_TARGET` under libFuzzer. See `scripts/fuzz`.

#![no_main]

use std::alloc::System;
use std::sync::{LazyLock, Mutex};
use std::{env, fs, process};

use cap::Cap;
use freshet_fuzz::{Parser, TARGETS, Target};

/// libFuzzer's own limit on allocation needs a sanitizer, and so a nightly compiler.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 512 << 20);

static PARSER: LazyLock<Mutex<Parser>> = LazyLock::new(|| Mutex::new((chosen().start)()));

fn chosen() -> Target {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.into_iter().find(|target| target.name == name).unwrap_or_else(|| {
        println!("{}", TARGETS.map(|target| target.name).join(" "));
        process::exit(2)
    })
}

fn write_samples() {
    for (number, sample) in (chosen().samples)().iter().enumerate() {
        fs::create_dir_all("corpus").and_then(|()| fs::write(format!("corpus/sample-{number}"), sample)).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: write_samples(), |input: &[u8]| PARSER.lock().unwrap()(input));
