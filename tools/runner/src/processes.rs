//! The machine's processes, as `/proc` shows them at one moment.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

pub struct Processes {
    by_parent: HashMap<u32, Vec<Process>>,
}

pub struct Process {
    pub pid: u32,
    /// Without code and other files, whose pages all tests share.
    anonymous_kb: u64,
}

impl Processes {
    pub fn now() -> Processes {
        let mut by_parent = HashMap::<u32, Vec<Process>>::new();
        // One that ends meanwhile is left out.
        for (parent, process) in fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(|it| read(&it.path()))
        {
            by_parent.entry(parent).or_default().push(process);
        }
        Processes { by_parent }
    }

    pub fn children(&self, pid: u32) -> &[Process] {
        self.by_parent.get(&pid).map_or(&[], Vec::as_slice)
    }

    /// The memory of all descendants of `pid`.
    pub fn kilobytes_below(&self, pid: u32) -> u64 {
        self.children(pid).iter().map(|child| child.anonymous_kb + self.kilobytes_below(child.pid)).sum()
    }
}

/// A process, after its parent's id.
fn read(directory: &Path) -> Option<(u32, Process)> {
    let pid = directory.file_name()?.to_str()?.parse().ok()?;
    let status = fs::read_to_string(directory.join("status")).ok()?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next();
    let anonymous_kb = field("RssAnon:").and_then(|size| size.parse().ok()).unwrap_or(0);
    Some((field("PPid:")?.parse().ok()?, Process { pid, anonymous_kb }))
}
