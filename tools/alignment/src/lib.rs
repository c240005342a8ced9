//! Finds instructions in a built program that must fault when they are reached.
//!
//! Rust 1.95.0 can store a value that is aligned to 16 bytes, with `movaps`, in a stack slot that
//! is aligned to 8. Whether it does depends on inlining, so any change can bring it about anywhere,
//! and only the built program can be checked. `journal/bugs/percentiles-end-the-node.md` has the case.

mod frames;

use anyhow::{Context, ensure};
use object::{Architecture, Object, ObjectSection, ObjectSymbol, SymbolKind};

/// Fails if the program at `path` has any such instruction, and prints where each is.
pub fn check(path: &str) -> anyhow::Result<()> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {path}"))?;
    let program = object::File::parse(&*bytes).with_context(|| format!("{path} is no program"))?;
    if program.architecture() != Architecture::X86_64 {
        println!("{path} is not checked, since only x86-64 has these instructions");
        return Ok(());
    }

    let (mut functions, mut faults) = (0, 0);
    for symbol in program.symbols().filter(|symbol| symbol.kind() == SymbolKind::Text) {
        let name = symbol.name()?;
        let Some(section) = symbol.section_index().filter(|_| is_compiled(name)) else { continue };
        let code = program.section_by_index(section)?.data_range(symbol.address(), symbol.size())?;
        functions += 1;
        for address in frames::misaligned_accesses(code.unwrap_or_default(), symbol.address()) {
            println!("{address:#x} in {name}");
            faults += 1;
        }
    }
    ensure!(functions > 0, "{path} has no symbols: check it before it is stripped");
    ensure!(faults == 0, "{faults} instructions would fault: align to 8 the types that those functions move");
    println!("{functions} functions of {path} have no misaligned access to the stack");
    Ok(())
}

/// Whether a symbol's name is mangled. Handwritten assembly need not keep the ABI's alignment.
fn is_compiled(name: &str) -> bool {
    name.starts_with("_ZN") || name.starts_with("_R")
}
