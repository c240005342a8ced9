//! The dialogue of `freshet verify`, over more time than a real test could wait.

use std::time::Duration;

use freshet_env::sim::World;
use freshet_net::peer::{self, Message, Request, SILENCE_MAX};
use freshet_stream::verify::Asker;
use tokio::time::{sleep, timeout};

use crate::nodes::{launch_voter, until, voter_options};

const LONG: Duration = Duration::from_secs(700);

#[test]
fn neither_a_node_nor_its_asker_gives_the_other_up_while_that_lives() {
    World::run(0, async |world| {
        let voter = launch_voter(&world, "v1", voter_options(&[]));
        until(|| voter.status().is_leader()).await;
        let env = world.machine("operator").env();
        let (mut link, _) = peer::dial(&env, "v1:1", None, Request::Verify).await.unwrap();
        let earliest = link.receiver.position(SILENCE_MAX).await.unwrap();
        let mut asker = Asker::new(&env, link);

        // First the asker waits for another node, and then this one for a commit.
        sleep(LONG).await;
        let answer = timeout(LONG, asker.ask(Message::VerifyAt(earliest + (1 << 40)))).await;
        assert!(answer.is_err(), "{answer:?}");
    });
}
