//! `freshet-alignment PROGRAM` fails if the compiler has emitted an instruction that must fault.

use anyhow::Context;

fn main() -> anyhow::Result<()> {
    freshet_alignment::check(&std::env::args().nth(1).context("usage: freshet-alignment PROGRAM")?)
}
