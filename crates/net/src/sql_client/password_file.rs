//! Looks a password up in a file such as `~/.pgpass`, whose lines are
//! `host:port:database:user:password`.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The password on the first line that matches `key`, which is the host, port, database and user.
/// The error says why there is none.
pub(super) fn look_up(path: &Path, key: [&str; 4]) -> Result<Vec<u8>, String> {
    let file = path.display();
    let unreadable = |why: std::io::Error| match why.kind() {
        ErrorKind::NotFound => format!("there is no password file {file}"),
        _ => format!("the password file {file} cannot be read: {why}"),
    };
    let metadata = fs::metadata(path).map_err(unreadable)?;
    if !metadata.is_file() {
        return Err(format!("the password file {file} is not a plain file"));
    }
    if metadata.mode() & 0o077 != 0 {
        return Err(format!("the password file {file} is ignored, since others have access to it: chmod 600 it"));
    }
    let password = find(&fs::read(path).map_err(unreadable)?, key).filter(|password| !password.is_empty());
    password.ok_or_else(|| format!("the password file {file} has none for {}", key.join(":")))
}

fn find(text: &[u8], key: [&str; 4]) -> Option<Vec<u8>> {
    text.split(|&byte| byte == b'\n').filter(|line| !line.starts_with(b"#")).find_map(|line| {
        let mut rest = line.strip_suffix(b"\r").unwrap_or(line);
        for wanted in key {
            let (value, after) = split_field(rest);
            if !rest.starts_with(b"*:") && value != wanted.as_bytes() {
                return None;
            }
            rest = after?;
        }
        Some(split_field(rest).0)
    })
}

/// The first field with its backslashes undone, and what follows its colon, if it has one.
fn split_field(mut line: &[u8]) -> (Vec<u8>, Option<&[u8]>) {
    let mut field = Vec::new();
    loop {
        match line {
            [] => return (field, None),
            [b':', rest @ ..] => return (field, Some(rest)),
            [b'\\', byte, rest @ ..] | [byte, rest @ ..] => {
                field.push(*byte);
                line = rest;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_that_matches_wins() {
        let text = b"#*:*:*:*:no\n\\*:*:*:*:no\ndb:1:*:ann\n\\:\\:1:*:*:ann:a\\:b\\\\:no\ndb:1:x:*:c\r\n*:*:*:ann:d";
        let password = |key| find(text, key).map(|password| String::from_utf8(password).unwrap());
        assert_eq!(password(["::1", "1", "x", "ann"]).unwrap(), r"a:b\");
        assert_eq!(password(["db", "1", "x", "ann"]).unwrap(), "c");
        assert_eq!(password(["db", "2", "x", "ann"]).unwrap(), "d");
        assert_eq!(password(["db", "2", "x", "bob"]), None);
    }
}
