//! What a plan has assumed of the source's [overrides](super::overrides), so that it can outlast DDL on other names.
//!
//! While a plan is made, each look-up by a name is noted with its answer, also if it found nothing. When the overrides
//! have changed, the same questions are asked again. Any change of the lists that are not looked up by a name, such as a
//! new cast or operator, ends every plan.
//!
//! ```text
//! SELECT … FROM shift, with search_path = north, public
//!
//! Relation(pg_catalog, shift): no    View(north, shift): none    Relation(north, shift): no    SharedName(shift): no
//! ```
//!
//! `CREATE TABLE south.rota` changes none of those answers. `CREATE VIEW north.shift` changes three.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_types::overrides::StoredOverrides;
use freshet_types::routine::RoutineEntry;

/// One look-up in the overrides. Where there are two names, the first is a schema's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Question {
    Everything,
    LacksTables,
    HasTypes,
    Relation(String, String),
    SharedName(String),
    Sequence(String),
    View(String, String),
    ViewNamed(String),
    Routines(String),
    TypesNamed(String),
}

#[derive(PartialEq)]
enum Answer {
    Whether(bool),
    Digests(Vec<i64>),
    Routines(Vec<RoutineEntry>),
    Schemas(Vec<String>),
}

/// All that one plan has taken from the overrides.
pub struct Assumptions {
    answers: Vec<(Question, Answer)>,
    general_digest: u64,
    /// The digest of the last overrides in which they were found to hold.
    checked: AtomicU64,
}

impl Question {
    fn answer(&self, StoredOverrides { listed, digest, .. }: &StoredOverrides) -> Answer {
        use Answer::{Digests, Routines, Schemas, Whether};
        match self {
            Question::Everything => Digests(vec![*digest as i64]),
            Question::LacksTables => Whether(listed.may_lack_tables),
            Question::HasTypes => Whether(listed.type_namesakes().next().is_some()),
            Question::Relation(schema, name) => Whether(listed.relations.contains(schema, name)),
            Question::SharedName(name) => Whether(listed.shared_names.contains(name)),
            Question::Sequence(name) => Whether(listed.other_names.sequences.contains(name)),
            Question::View(schema, name) => Digests(listed.view_digests(schema, name).collect()),
            Question::ViewNamed(name) => Whether(listed.has_view_named(name)),
            Question::Routines(name) => Routines(listed.routines.get(name).into_iter().flatten().cloned().collect()),
            Question::TypesNamed(name) => {
                Schemas(listed.types.iter().filter(|(_, it)| it == name).map(|(schema, _)| schema.clone()).collect())
            }
        }
    }
}

impl Assumptions {
    pub(super) fn new(asked: impl IntoIterator<Item = Question>, stored: &StoredOverrides) -> Assumptions {
        let answers = asked.into_iter().map(|question| (question.clone(), question.answer(stored))).collect();
        Assumptions { answers, general_digest: stored.general_digest, checked: stored.digest.into() }
    }

    pub(super) fn questions(&self) -> impl Iterator<Item = &Question> {
        self.answers.iter().map(|(question, _)| question)
    }

    pub(super) fn hold_in(&self, stored: &StoredOverrides) -> bool {
        if self.checked.load(Relaxed) == stored.digest {
            return true;
        }
        let hold = self.general_digest == stored.general_digest
            && self.answers.iter().all(|(question, answer)| question.answer(stored) == *answer);
        if hold {
            self.checked.store(stored.digest, Relaxed);
        }
        hold
    }
}
