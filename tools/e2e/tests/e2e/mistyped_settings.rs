//! A setting that is mistyped, or saved by another editor, has its effect or gives an error that names the cause.

use std::fs;

use freshet_net::status::Role;
use tempfile::NamedTempFile;

use crate::harness::{Node, Ports, assert_mentions, freshet, output_of, wait_for};

/// A node whose source or upstream never answers.
fn lonely(role: Role, nobody: &Ports, flags: &[&str]) -> Node {
    let (address, url) = (nobody.address(0), format!("postgres://freshet@{}/postgres", nobody.address(0)));
    let needed: &[&str] = match role {
        Role::Decoder => &["--source", &url],
        Role::Replica => &["--upstream", &address],
        Role::Primary => &["--init"],
    };
    Node::new(role, &[needed, flags].concat())
}

/// What a node says as it refuses the flags, or `None` if it starts.
async fn complaint(role: Role, flags: &[&str]) -> Option<String> {
    let nobody = Ports::claim();
    let mut node = lonely(role, &nobody, flags);
    node.start();
    wait_for("the node to start or to end", async || match node.has_ended() {
        true => Some(Some(node.log())),
        false => node.get("/health").await.map(|_| None),
    })
    .await
}

async fn assert_refused(role: Role, flags: &[&str], phrases: &[&str]) {
    let said = complaint(role, flags).await.unwrap_or_else(|| panic!("a {role} starts with {flags:?}"));
    assert_mentions(&said, phrases);
}

/// The role's flags that take a value, each with what its help calls that.
fn flags_of(role: Role) -> Vec<(String, String)> {
    let help = output_of(freshet().args([&role.to_string(), "--help"]));
    let flag = |line: &str| {
        let (flag, rest) = line.trim().split_once(" <").filter(|(flag, _)| flag.starts_with("--"))?;
        Some((flag.to_owned(), rest.split_once('>')?.0.to_owned()))
    };
    help.lines().filter_map(flag).collect()
}

fn slips_in(kind: &str) -> &'static [&'static str] {
    match kind {
        "SIZE" => &["", "2 gigs", "1,5GB", "-1"],
        "TIME" => &["", "30", "1,5s", "-1s"],
        "N" | "COUNT" => &["", "0", "1,000", "many"],
        "ADDR,ADDR" => &["", "127.0.0.1", "127.0.0.1:1,", "127.0.0.1:1;127.0.0.1:2", "127.0.0.1:1 127.0.0.1:2"],
        "FILTER" => &["", "warning", "debgu", "warn,verbose", "freshet=loud"],
        "FORMAT" | "MODE" | "HOW" | "DEFINITION" | "PROTECTION,.." | "COLLATION=OTHER,.." => &["", "yes"],
        "[TABLE.]COLUMN,.." => {
            &["", "pin;card", "pin card", "'pin'", "“pin”", "`pin`", "*_hash", "users:pin", "[pin]", "$PIN"]
        }
        // Any text may be right, or the source is asked. A node of the harness already has its addresses.
        "NAME" | "NAME,NAME" | "TABLE,.." | "DIR" | "FILE" | "ADDR" | "ADDR,ADDR|URL" => &[],
        _ => panic!("say how people mistype a {kind}"),
    }
}

#[tokio::test]
async fn every_flag_refuses_the_slips_of_its_kind_by_name() {
    for role in [Role::Decoder, Role::Replica, Role::Primary] {
        let flags = flags_of(role);
        assert!(flags.len() > 20, "{flags:?}");
        for (flag, kind) in flags {
            for slip in slips_in(&kind) {
                assert_refused(role, &[&format!("{flag}={slip}")], &[&flag]).await;
            }
        }
    }
}

#[tokio::test]
async fn a_limit_that_nothing_could_meet_is_refused() {
    assert_refused(Role::Decoder, &["--max-source-wal=100"], &["--max-source-wal", "unit"]).await;
    for flag in ["--login-timeout", "--send-timeout"] {
        assert_refused(Role::Replica, &[flag, "0"], &[flag, "cannot be turned off"]).await;
    }
}

#[tokio::test]
async fn spaces_and_quoted_names_are_no_slips() {
    let columns = r#"--exclude-columns=pin, users."e-mail", "Old; Users".größe,total$,รหัสผ่าน"#;
    assert_eq!(complaint(Role::Decoder, &[columns, "--log=WARN, freshet_postgres=debug"]).await, None);
}

#[tokio::test]
async fn a_file_from_another_editor_has_its_effect_or_names_the_cause() {
    let (file, nobody) = (NamedTempFile::new().unwrap(), Ports::claim());
    let flags = ["--config", file.path().to_str().unwrap()];
    for text in ["\u{feff}region = \"west\"\r\n", "\tregion='west' # by the sea"] {
        fs::write(&file, text).unwrap();
        let mut primary = lonely(Role::Primary, &nobody, &flags);
        primary.restart().await;
        assert_eq!(primary.status().await.region.as_deref(), Some("west"));
    }

    let wide: Vec<u8> = "\u{feff}region = 'west'".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let unusable: [(&[u8], &str); 8] = [
        (&wide, "UTF-8"),
        (b"region = 'caf\xe9'", "UTF-8"),
        ("\nregion = “west”".as_bytes(), "line 2"),
        (b"region = west", "line 1"),
        (b"region: west", "line 1"),
        (b"region = 'west'\nregion = 'east'", "line 2"),
        (b"[primary]\nregion = 'west'", "sets `primary`"),
        (b"config = 'other.toml'", "cannot include another"),
    ];
    for (bytes, cause) in unusable {
        fs::write(&file, bytes).unwrap();
        assert_refused(Role::Primary, &flags, &[flags[1], cause]).await;
    }
}
