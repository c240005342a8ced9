//! What `make dist` makes, and what must hold of the program however it was built.

use std::fs;
use std::process::{Command, Stdio};

use tempfile::tempdir;

use crate::harness::needs::tool;
use crate::harness::{Node, assert_mentions, freshet, output_of};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn the_package_and_the_archive_have_a_program_that_runs_and_all_that_goes_with_it() {
    for program in ["dpkg-shlibdeps", "jq"] {
        output_of(tool(program).arg("--version"));
    }
    let directory = tempdir().unwrap();
    let mut dist = Command::new(format!("{ROOT}/scripts/dist"));
    output_of(dist.arg(crate::harness::binary()).arg(directory.path()).env("COMPRESSION_LEVEL", "1"));
    let unpack = "sha256sum --check SHA256SUMS && dpkg-deb --extract *.deb deb && dpkg-deb --field *.deb Depends \
        && mkdir archive && tar --extract --file *.tar.gz --directory archive --strip-components 1";
    let said = output_of(Command::new("sh").args(["-c", unpack]).current_dir(&directory));
    assert_mentions(&said, &["libc6 (>=", "libstdc++6"]);

    for prefix in ["deb/usr", "archive"].map(|it| directory.path().join(it)) {
        let version = output_of(Command::new(prefix.join("bin/freshet")).arg("--version"));
        assert_mentions(&version, &[env!("CARGO_PKG_VERSION")]);
        for (path, phrase) in [
            ("lib/systemd/system/freshet@.service", "ExecStart=freshet %i"),
            ("share/freshet/decoder.toml", "source ="),
            ("share/freshet/prometheus/alerts.yml", "alert:"),
            ("share/bash-completion/completions/freshet", "--peer-listen"),
            ("share/doc/freshet/docs/guarantees.md", "# Guarantees"),
            ("share/doc/freshet/THIRD-PARTY-LICENSES", "rust-librocksdb-sys"),
        ] {
            assert_mentions(&fs::read_to_string(prefix.join(path)).expect(path), &[phrase]);
        }
        let page = output_of(Command::new("zcat").arg(prefix.join("share/man/man1/freshet-cluster-up.1.gz")));
        assert_mentions(&page, &[r"\-\-detach"]);
    }
}

#[test]
fn the_program_has_no_instruction_that_must_fault() {
    freshet_alignment::check(crate::harness::binary().to_str().unwrap()).unwrap();
}

#[test]
fn the_allocators_settings_are_in_the_program() {
    let output = freshet().arg("--version").env("MALLOC_CONF", "confirm_conf:true").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let line = said.lines().find(|line| line.contains("the global variable malloc_conf)")).expect(&said);
    assert_mentions(line, &["narenas:8,", "thp:never"]);
    assert!(!said.contains("Invalid conf"), "{said}");
}

#[tokio::test]
async fn a_command_whose_reader_has_left_ends_quietly() {
    let (primary, directory) = (Node::primary(&[]).await, tempdir().unwrap());
    let secrets = directory.path().join("secrets");
    let wal = primary.data.join("wal");
    let (secrets, wal) = (secrets.to_str().unwrap(), wal.to_str().unwrap());
    let commands: &[&[&str]] = &[
        &["--help"],
        &["status", &primary.http_address],
        &["voters", "list", "--voters", &primary.peer_address],
        &["inspect", wal],
        &["backup", "--from-url", &primary.url()],
        &["generate", "completions", "bash"],
        &["certify", "--credentials", secrets],
    ];
    for words in commands {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output = freshet().args(*words).stdout(writer).stderr(Stdio::piped()).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr), "", "{words:?}");
    }
}
