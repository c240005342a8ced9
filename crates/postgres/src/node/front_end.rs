//! Tells [the choice of a front end](crate::preflight::front_end) what the node's files say, and people what came of it.

use freshet_types::Fault;
use tracing::info;

use super::Node;
use super::files::Files;
use crate::{Choice, FrontEnd};

impl Node {
    /// Notes the front end of a stream that has been emptied.
    pub(super) fn recall_front_end(&self, files: &Files) -> Result<(), Fault> {
        let emptied = files.last_protections()?.filter(|_| !files.is_usable());
        // Until its first copy begins, a stream has the default of `Choices`, which nobody has chosen.
        let emptied = emptied.filter(|it| it.choices.reads_wal || it.server_start.is_some());
        self.source.seen.front_end.lock().of_emptied_stream = emptied.map(|it| FrontEnd::of(&it.choices));
        Ok(())
    }

    /// Notes the stream's front end. On a standby decoder that is its partner's.
    pub(super) fn note_front_end(&self, files: &Files) {
        let (catalog, mut known) = (&files.catalog.1, self.source.seen.front_end.lock());
        let of_stream = (!catalog.is_before_first_copy()).then(|| FrontEnd::of(&catalog.choices));
        if std::mem::replace(&mut known.of_stream, of_stream) != of_stream
            && let Some(front_end) = of_stream
        {
            known.follow(Choice::kept(front_end));
        }
    }

    /// `None` if `--read` names the front end, or none has been chosen yet.
    pub(super) fn chosen_front_end(&self) -> Option<Choice> {
        self.source.seen.front_end.lock().choice.clone().filter(|_| self.source.read.is_none())
    }

    /// Logs the choice, unless it is the one that was last logged.
    pub(super) fn announce_front_end(&self) {
        if let Some(choice) = self.chosen_front_end()
            && self.announced.lock().replace(choice.clone()).as_ref() != Some(&choice)
        {
            info!("reading {choice}");
        }
    }
}
