//! Settings, refusals and the life of one process.

use std::fs;
use std::net::TcpListener;
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use freshet_net::status::Role;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::harness::{LEAST_REPLICA, Node, assert_mentions, error_of, freshet, output_of, sql, wait_for};

#[test]
fn every_help_ends_with_examples() {
    let mut verbs = vec![String::new()];
    while let Some(verb) = verbs.pop() {
        let help = output_of(freshet().args(verb.split_whitespace()).arg("--help"));
        let (_, examples) = help.rsplit_once("Examples:\n").unwrap_or_else(|| panic!("no examples in:\n{help}"));
        assert!(examples.lines().all(|line| line.starts_with("  ")), "{help}");
        assert_mentions(examples, &[&format!("freshet{verb} ")]);

        let listed = help.lines().skip_while(|&line| line != "Commands:").skip(1);
        let names = listed.map_while(|line| line.split_whitespace().next()).filter(|&name| name != "help");
        verbs.extend(names.map(|name| format!("{verb} {name}")));
    }
}

#[tokio::test]
async fn a_flag_overrides_a_variable_which_overrides_the_file() {
    let directory = TempDir::new().unwrap();
    let config = directory.path().join("primary.toml");
    fs::write(&config, "init = true\nmemory = \"600MB\"\nretain = \"70MB\"\n").unwrap();
    let mut primary = Node::new(Role::Primary, &["--config", config.to_str().unwrap(), "--retain", "80MB"]);
    primary.restart().await;
    let status = primary.status().await;
    assert_eq!((status.memory.budget_bytes, status.disk.retain_bytes), (600_000_000, 80_000_000));

    // `status` says which directory it was given when that holds no cluster.
    fs::write(&config, "dir = \"/from-file\"\n").unwrap();
    let mut status = freshet();
    assert_mentions(&error_of(status.arg("status").env("FRESHET_CONFIG", &config)), &["/from-file/"]);
    assert_mentions(&error_of(status.env("FRESHET_DIR", "/from-variable")), &["/from-variable/"]);
    assert_mentions(&error_of(status.args(["--dir", "/from-flag"])), &["/from-flag/"]);
}

#[test]
fn an_unknown_setting_is_refused() {
    let directory = TempDir::new().unwrap();
    let config = directory.path().join("primary.toml");
    fs::write(&config, "memmory = \"2GB\"\n").unwrap();
    let error = error_of(freshet().arg("primary").arg("--config").arg(&config));
    assert_mentions(&error, &["primary.toml", "`memmory`", "freshet primary --help"]);

    assert_mentions(&error_of(freshet().args(["primary", "--memmory", "2GB"])), &["'--memmory'", "'--memory'"]);
    let error = error_of(freshet().arg("primary").env("FRESHET_MEMMORY", "2GB"));
    assert_mentions(&error, &["FRESHET_MEMMORY is no setting", "unset it"]);
}

#[test]
fn what_is_not_supported_yet_is_refused_before_anything_is_written() {
    let refusals: [(Role, &[&str], &str); 4] = [
        (Role::Primary, &["--voters", "127.0.0.1:1,v2"], "give a host and a port"),
        (Role::Primary, &["--election-timeout", "1ms"], "give between"),
        (Role::Decoder, &["--source", "127.0.0.1:1,v2"], "give a host and a port"),
        (Role::Replica, &["--upstream", "postgres://localhost/orders"], "--peer-listen address"),
    ];
    for (role, flags, advice) in refusals {
        let node = Node::new(role, flags);
        assert_mentions(&error_of(&mut node.command()), &[advice]);
        assert!(!node.data.exists());
    }

    let directory = TempDir::new().unwrap();
    for flags in [["--voters", "0"], ["--regions", "0"], ["--source", "postgres://localhost/orders?typo=1"]] {
        assert_mentions(
            &error_of(freshet().args(["cluster", "up", "--dir"]).arg(directory.path()).args(flags)),
            &flags[..1],
        );
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn listening_beyond_loopback_takes_insecure() {
    let mut primary = Node::new(Role::Primary, &["--init"]);
    primary.sql_address = primary.sql_address.replace("127.0.0.1", "0.0.0.0");
    assert_mentions(&error_of(&mut primary.command()), &["--listen 0.0.0.0", "--credentials", "--insecure"]);

    primary.flags.push("--insecure".into());
    primary.restart().await;
}

#[test]
fn a_port_in_use_is_named() {
    for (index, flag) in ["--listen", "--peer-listen", "--http"].into_iter().enumerate() {
        // New ports each time: a child that another thread is starting may still hold the last squatter.
        let node = Node::new(Role::Primary, &["--init"]);
        let address = [&node.sql_address, &node.peer_address, &node.http_address][index];
        let _squatter = TcpListener::bind(address).unwrap();
        assert_mentions(&error_of(&mut node.command()), &[address, "in use", &format!("give {flag} another port")]);
    }
}

#[test]
fn an_empty_directory_needs_init() {
    assert_mentions(&error_of(&mut Node::new(Role::Primary, &[]).command()), &["--init"]);
}

#[test]
fn a_directory_that_is_in_other_use_is_left_alone() {
    let replica = Node::new(Role::Replica, &["--upstream", "127.0.0.1:1"]);
    fs::create_dir_all(replica.data.join("store")).unwrap();
    assert_mentions(&error_of(&mut replica.command()), &["holds other directories", "new or empty"]);
    assert_eq!(fs::read_dir(&replica.data).unwrap().count(), 1);
}

#[tokio::test]
async fn a_directory_has_one_process_and_one_role() {
    let mut primary = Node::primary(&[]).await;
    let mut intruder = Node::new(Role::Decoder, &["--source", &primary.peer_address]);
    intruder.data = primary.data.clone();
    assert_mentions(&error_of(&mut intruder.command()), &[&format!("in use by process {}", primary.pid()), "--data"]);

    primary.kill();
    assert_mentions(&error_of(&mut intruder.command()), &["belongs to a primary", "--data"]);

    let mut decoder = Node::new(Role::Decoder, &["--source", &primary.peer_address]);
    decoder.start();
    decoder.status().await;
    decoder.kill();
    primary.data = decoder.data.clone();
    assert_mentions(&error_of(&mut primary.command()), &["belongs to a decoder", "start `freshet decoder` on it"]);
}

#[tokio::test]
async fn sigterm_keeps_commits_and_drops_open_transactions() {
    let mut primary = Node::primary(&["--large-transaction", "1kB"]).await;
    let (clerk, billing) = (primary.connect().await, primary.connect().await);
    sql(&clerk, "CREATE TABLE orders (id bigint PRIMARY KEY); INSERT INTO orders VALUES (0)").await;
    sql(&billing, "BEGIN; INSERT INTO orders SELECT g FROM generate_series(1, 50000) g").await;

    assert!(primary.terminate().await.success());
    let log = primary.log();
    assert!(!log.contains("WARN") && !log.contains("ERROR"), "a clean life is a quiet one:\n{log}");

    primary.restart().await;
    assert_eq!(sql(&primary.connect().await, "SELECT id FROM orders").await, ["0"]);
}

#[tokio::test]
async fn a_node_that_dies_of_a_fault_says_so() {
    for (signal, name) in [(Signal::SEGV, "SIGSEGV"), (Signal::BUS, "SIGBUS"), (Signal::ILL, "SIGILL")] {
        let mut primary = Node::primary(&[]).await;
        rustix::process::kill_process(primary.pid(), signal).unwrap();
        assert_eq!(primary.exit().await.signal(), Some(signal.as_raw()));
        assert_mentions(&primary.log(), &[name]);
    }
}

/// It waits for a directory that another has, and says so if that lasts too long.
#[tokio::test]
async fn a_node_that_is_stopped_while_it_starts_does_not_end_in_silence() {
    let (holder, mut second) = (Node::primary(&[]).await, Node::new(Role::Primary, &[]));
    second.data = holder.data.clone();
    second.start();
    wait_for("it to catch SIGTERM", async || {
        let status = fs::read_to_string(format!("/proc/{}/status", second.pid().as_raw_nonzero())).unwrap();
        let caught = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigCgt:\t")?, 16).ok())?;
        (caught >> (Signal::TERM.as_raw() - 1) & 1 == 1 || second.has_ended()).then_some(())
    })
    .await;
    let why = if second.terminate().await.success() { "a signal has asked it to stop" } else { "error" };
    assert_mentions(&second.log(), &[why]);
}

#[tokio::test]
async fn nodes_wait_for_their_upstream_and_say_so() {
    let mut primary = Node::new(Role::Primary, &["--init"]);
    let mut decoder = Node::new(Role::Decoder, &["--source", &primary.peer_address]);
    let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    replica.start();
    assert!(replica.status().await.cause.is_some());
    assert_eq!(replica.get("/health").await.unwrap().0, 503);

    decoder.start();
    primary.start();
    replica.catch_up_with(&primary).await;
    assert_eq!(replica.get("/health").await.unwrap().0, 200);
    for node in [&mut decoder, &mut replica, &mut primary] {
        assert!(node.terminate().await.success(), "the {} stops cleanly", node.role);
    }
}

/// With so little memory, it starts its program again. Returns its environment once it answers, and has outlived a SIGPIPE.
async fn run_small_decoder(mut launcher: Command) -> String {
    let decoder = Node::new(Role::Decoder, &["--source", "postgres://nobody@127.0.0.1:1/none", "--memory", "64MB"]);
    launcher.args(decoder.command().get_args()).env("MALLOC_CONF", "narenas:4");
    let mut process = tokio::process::Command::from(launcher).kill_on_drop(true).spawn().unwrap();
    let pid = process.id().unwrap();
    for _ in 0..2 {
        wait_for("the decoder to answer", async || {
            assert_eq!(process.try_wait().unwrap(), None);
            decoder.get("/status").await
        })
        .await;
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::PIPE).unwrap();
    }
    String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/environ")).unwrap()).into()
}

#[tokio::test]
async fn a_small_decoder_starts_also_through_the_dynamic_loader() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let mut launcher = Command::new(maps.split_whitespace().find(|word| word.contains("/ld-")).unwrap());
    launcher.arg(freshet().get_program());
    assert!(run_small_decoder(launcher).await.contains("MALLOC_CONF=narenas:4,dirty_decay_ms:0\0"));
}

#[tokio::test]
async fn a_small_replica_adds_to_the_allocator_settings_that_its_user_gave() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let mut replica = Node::replica(&[&decoder], LEAST_REPLICA).await;
    let environment = |node: &Node| fs::read_to_string(format!("/proc/{}/environ", node.pid().as_raw_nonzero()));
    assert!(environment(&replica).unwrap().contains("MALLOC_CONF=narenas:1,dirty_decay_ms:100\0"));

    replica.kill();
    replica.variables.extend([("MALLOC_CONF", "narenas:4".to_owned())]);
    replica.restart().await;
    assert!(environment(&replica).unwrap().contains("MALLOC_CONF=narenas:4,dirty_decay_ms:100\0"));
}

#[tokio::test]
async fn a_small_decoder_whose_config_is_a_pipe_starts_again_with_what_that_held() {
    let decoder = Node::new(Role::Decoder, &["--memory", "64MB"]);
    let (config, mut pipe) = std::io::pipe().unwrap();
    std::io::Write::write_all(&mut pipe, b"source = 'postgres://nobody:sesame@127.0.0.1:1/none'").unwrap();
    drop(pipe);
    let mut launcher = freshet();
    launcher.args(decoder.command().get_args()).args(["--config", "/dev/stdin"]).stdin(config);
    let mut process = tokio::process::Command::from(launcher).kill_on_drop(true).spawn().unwrap();
    wait_for("the decoder to answer", async || {
        assert_eq!(process.try_wait().unwrap(), None);
        decoder.get("/status").await
    })
    .await;
    let shown = |file| fs::read(format!("/proc/{}/{file}", process.id().unwrap())).unwrap();
    let shown = String::from_utf8_lossy(&[shown("environ"), shown("cmdline")].concat()).into_owned();
    assert!(shown.contains("dirty_decay_ms:0") && !shown.contains("sesame"));
}

#[tokio::test]
async fn a_small_decoder_whose_program_has_been_deleted_outlives_a_broken_pipe() {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::hard_link(freshet().get_program(), directory.path().join("freshet")).unwrap();
    let program = fs::File::open(directory.path().join("freshet")).unwrap();
    drop(directory);
    run_small_decoder(Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()))).await;
}
