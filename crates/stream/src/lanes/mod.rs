//! The two lanes that carry a stream from one node to the next, each on its own connection and its
//! own threads, so that a commit never waits behind bulk; and the progress report by which a replica chooses
//! whose lanes to take.

mod aside;
mod follow;
mod look_ahead;
mod overtaken;
mod own_delay;
mod pieces;
mod progress;
mod send;
mod window;

use std::convert::Infallible;
use std::time::Duration;

pub use follow::{Consumer, Follower, continuing, receive_frames, receive_frames_and};
pub use look_ahead::{look_ahead, look_for_cuts};
pub use progress::{hear_reports, send_progress_reports, send_reports};
pub use send::{await_tip, send_commits, send_log, send_spools};

use freshet_net::peer::{Broken, Message, Receiver, SILENCE_MAX, Sender};

/// How often a follower with nothing to say shows that it is still listening.
const LISTENING_INTERVAL: Duration = Duration::from_secs(1);

/// Shows an upstream that we are still there, until the link breaks.
pub async fn keep_listening(sender: &mut Sender) -> Result<Infallible, Broken> {
    loop {
        sender.send(&Message::Ping).await?;
        tokio::time::sleep(LISTENING_INTERVAL).await;
    }
}

/// The other end of [`keep_listening`]. Fails once the follower is gone.
pub async fn listen(receiver: &mut Receiver, hear: impl Fn(Message)) -> Result<(), Broken> {
    loop {
        hear(receiver.receive(SILENCE_MAX).await?);
    }
}
