//! The files in `etc/` make a cluster, and list every flag. Their lists come from `--help`: after a change
//! to a flag, `RECORD=1` writes them anew.

use std::fs;

use freshet_net::status::Role;

use crate::harness::{Node, freshet, output_of, sql};

const ROLES: [Role; 3] = [Role::Primary, Role::Decoder, Role::Replica];
const HEADING: &str = "\n# ---- Other settings, each with its default if it has one ----\n";

fn path(role: Role) -> String {
    format!("{}/../../etc/{role}.toml", env!("CARGO_MANIFEST_DIR"))
}

/// A comment for each flag that `chosen` does not set.
fn other_settings(role: Role, chosen: &str) -> String {
    let help = output_of(freshet().args([&role.to_string(), "-h"]));
    let (options, _) = help.split_once("Examples:").unwrap();
    let mut comments = String::new();
    for option in options.replace("\n          ", "  ").lines().filter_map(|line| line.strip_prefix("      --")) {
        let (flag, about) = option.split_once("  ").unwrap();
        let (name, placeholder) = flag.split_once(' ').unwrap_or((flag, ""));
        let (about, value) = match about.trim().strip_suffix(']').and_then(|it| it.rsplit_once(" [default: ")) {
            Some((about, default)) if !default.contains(' ') => (about, format!("{default:?}")),
            _ if placeholder.is_empty() => (about, "false".to_owned()),
            _ => (about, format!("{placeholder:?}")),
        };
        if name != "config" && !chosen.contains(&format!("\n{name} = ")) {
            comments += &format!("\n# {}.\n# {name} = {value}\n", about.trim());
        }
    }
    comments
}

#[test]
fn they_list_every_flag() {
    for role in ROLES {
        let text = fs::read_to_string(path(role)).unwrap();
        let chosen = text.split(HEADING).next().unwrap();
        let expected = format!("{chosen}{HEADING}{}", other_settings(role, chosen));
        assert!(expected.contains("# retain = \"<SIZE>\""), "--help has changed its layout:\n{expected}");
        if std::env::var_os("RECORD").is_some() {
            fs::write(path(role), expected).unwrap();
        } else {
            assert!(text == expected, "etc/{role}.toml is out of date; run this test with RECORD=1");
        }
    }
}

/// Only the directories and the addresses are overridden.
#[tokio::test]
async fn they_make_a_cluster() {
    let [mut primary, mut decoder, mut replica] = ROLES.map(|role| Node::new(role, &["--config", &path(role)]));
    decoder.flags.extend(["--source".into(), primary.peer_address.clone()]);
    replica.flags.extend(["--upstream".into(), decoder.peer_address.clone()]);
    decoder.start();
    replica.start();
    primary.restart().await;

    sql(&primary.connect().await, "CREATE TABLE orders (id int); INSERT INTO orders VALUES (1)").await;
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&replica.connect().await, "SELECT id FROM orders").await, ["1"]);
}
