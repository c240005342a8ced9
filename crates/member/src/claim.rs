//! What a directory remembers of its part in the cluster, whichever command starts it.
//!
//! A claim is only a reason to ask the decoders. So one that is lost, or out of date, is never unsafe.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_log::control;
use freshet_net::peer::Owner;
use freshet_types::Fault;
use serde::{Deserialize, Serialize};

use crate::MemberOptions;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// As whom it means to be the primary, if it does.
    pub owner: Option<Owner>,
    pub decoders: Vec<String>,
}

impl Claim {
    /// The directory's claim, with the decoders that the options name.
    pub fn read(env: &Env, options: &MemberOptions) -> Result<Claim, Fault> {
        let data = &options.primary.data;
        let saved = match control::read(env, &path(data)) {
            Err(Fault::Damaged { .. }) => None,
            saved => saved?,
        };
        let new = || Claim { owner: options.is_founder.then_some(Owner::Founder), decoders: Vec::new() };
        let mut claim: Claim = saved.unwrap_or_else(new);
        if !options.decoders.is_empty() || options.is_founder && claim.owner == Some(Owner::Founder) {
            claim.decoders = options.decoders.clone();
        }
        if claim.owner.is_none() && claim.decoders.is_empty() && options.replica.upstreams.is_empty() {
            return Err(Fault::Setup(format!(
                "{} belongs to a replica; start `freshet replica` on it, or give --data another directory",
                data.display()
            )));
        }
        Ok(claim)
    }

    /// Writes nothing if the directory says so already, so that a replica can start on a full disk.
    pub fn write(&self, env: &Env, data: &Path) -> Result<(), Fault> {
        match control::read::<Claim>(env, &path(data)) {
            Ok(Some(saved)) if saved == *self => return Ok(()),
            Ok(_) | Err(Fault::Damaged { .. }) => {}
            Err(fault) => return Err(fault),
        }
        env.disk.create_dir(data).map_err(Fault::disk(data))?;
        control::write(env, &path(data), self)
    }
}

fn path(data: &Path) -> PathBuf {
    data.join("claim")
}
