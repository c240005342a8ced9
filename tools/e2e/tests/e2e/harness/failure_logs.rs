//! The logs of a failing test's servers. Their ends are printed, and the whole of each is kept in `target/failures`.

use std::fs;
use std::path::PathBuf;

const LINES_SHOWN: usize = 60;

/// Shows and keeps the log of the server that `name` describes, such as "decoder at 127.0.0.1:7611".
pub fn show(name: &str, log: &str) {
    let lines = Vec::from_iter(log.lines());
    let last = lines[lines.len().saturating_sub(LINES_SHOWN)..].join("\n");
    // This runs during a panic, which a second one would turn into an abort.
    let kept = keep(name, log).map_or_else(|cause| format!("not kept: {cause}"), |path| path.display().to_string());
    eprintln!("---- log of the {name} ({kept}) ----\n{last}");
}

fn keep(name: &str, log: &str) -> std::io::Result<PathBuf> {
    let test = std::thread::current().name().unwrap_or("unnamed").replace("::", ".");
    // The test program is in `target/PROFILE/deps`.
    let directory = std::env::current_exe()?.ancestors().nth(3).unwrap_or("/".as_ref()).join("failures").join(test);
    fs::create_dir_all(&directory)?;
    let path = directory.join(format!("{}.log", name.replace(' ', "-")));
    fs::write(&path, log)?;
    Ok(path)
}
