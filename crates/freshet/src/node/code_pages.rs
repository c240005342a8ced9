//! Gives back the pages of the program that are not in use.
//!
//! `--memory` bounds resident memory, and that includes code. Linux maps a file's pages sixteen at
//! a time, and the libraries' constructors and the parsing of flags run a little code from all over
//! a large program. So a node that has done nothing yet has some 14 MB of it resident that it will
//! never run again. What it does run comes back from the page cache, for a minor fault.
//!
//! Each rare path adds its pages in the same way, until a decoder has 33 MB of them. So one with little
//! memory gives them back again and again, and keeps only what it has run of late.

use std::ops::Range;
use std::time::Duration;
use std::{fs, io, thread};

/// Between two releases. Each costs some hundreds of minor faults.
const PERIOD: Duration = Duration::from_millis(250);

/// Unmaps the resident pages of the program's code and constants.
pub fn release() -> io::Result<()> {
    unmap(&own_unmodified_parts()?)
}

/// Starts a thread that [releases](release) them for as long as the process lives.
pub fn keep_releasing() -> io::Result<()> {
    let ranges = own_unmodified_parts()?;
    let releasing = move || {
        while unmap(&ranges).is_ok() {
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("code pages".into()).spawn(releasing).map(drop)
}

fn own_unmodified_parts() -> io::Result<Vec<Range<usize>>> {
    Ok(unmodified_parts_of_program(&fs::read_to_string("/proc/self/smaps")?, release as *const () as usize))
}

fn unmap(ranges: &[Range<usize>]) -> io::Result<()> {
    for range in ranges {
        // SAFETY: the range maps the program's own file, which stays mapped. It cannot be written,
        // and has no private page, so the kernel maps the very same bytes again at the next access.
        #[allow(unsafe_code, reason = "no safe interface drops pages")]
        let outcome = unsafe { libc::madvise(range.start as *mut _, range.len(), libc::MADV_DONTNEED) };
        if outcome != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// One entry of `/proc/self/smaps`.
struct Mapping<'a> {
    range: Range<usize>,
    is_writable: bool,
    device: &'a str,
    inode: &'a str,
    /// Whether the kernel has said that no page differs from the file's, in memory or in swap.
    has_no_anonymous: bool,
    has_no_swap: bool,
}

impl Mapping<'_> {
    /// Reads an entry's first line: `start-end permissions offset device inode path`.
    fn parse(line: &str) -> Option<Mapping<'_>> {
        let mut words = line.split_whitespace();
        let (start, end) = words.next()?.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        let (is_writable, device, inode) = (words.next()?.contains('w'), words.nth(1)?, words.next()?);
        Some(Mapping { range, is_writable, device, inode, has_no_anonymous: false, has_no_swap: false })
    }
}

/// The read-only mappings of the file that holds the address `code`, but for those with private
/// pages, such as the data that the loader has relocated.
fn unmodified_parts_of_program(smaps: &str, code: usize) -> Vec<Range<usize>> {
    let mut mappings = Vec::new();
    for line in smaps.lines() {
        mappings.extend(Mapping::parse(line));
        let is_zero = |field| line.split_whitespace().eq([field, "0", "kB"]);
        if let Some(last) = mappings.last_mut() {
            last.has_no_anonymous |= is_zero("Anonymous:");
            last.has_no_swap |= is_zero("Swap:");
        }
    }
    let Some(program) = mappings.iter().find(|it| it.range.contains(&code) && it.inode != "0") else {
        return Vec::new();
    };
    let is_of_program = |it: &&Mapping| (it.device, it.inode) == (program.device, program.inode);
    let is_unmodified = |it: &&Mapping| !it.is_writable && it.has_no_anonymous && it.has_no_swap;
    mappings.iter().filter(is_of_program).filter(is_unmodified).map(|it| it.range.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pages_that_the_programs_file_still_has_are_released() {
        let entry = |range, permissions, inode, anonymous, swap| {
            format!("{range} {permissions} 0000 fe:00 {inode} /bin/x\nAnonymous:  {anonymous} kB\nSwap:  {swap} kB\n")
        };
        let smaps = [
            entry("1000-2000", "r--p", 7, 0, 0),
            entry("2000-3000", "r-xp", 7, 0, 0),
            entry("3000-4000", "r--p", 7, 4, 0),
            entry("4000-5000", "r--p", 7, 0, 4),
            entry("5000-6000", "rw-p", 7, 0, 0),
            entry("6000-7000", "r-xp", 8, 0, 0),
        ];
        assert_eq!(unmodified_parts_of_program(&smaps.concat(), 0x2100), [0x1000..0x2000, 0x2000..0x3000]);
    }
}
