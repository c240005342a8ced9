//! All spill files together may take half of the disk's room, so that no report stops the node from following its upstream.

use std::path::{Path, PathBuf};

use datafusion::execution::runtime_env::RuntimeEnv;
use freshet_env::Env;
use freshet_types::Fault;

pub struct SpillRoom {
    env: Env,
    directory: PathBuf,
}

impl SpillRoom {
    /// Empties the directory, since a crash leaves its files behind.
    pub fn new(directory: &Path) -> Result<SpillRoom, Fault> {
        if directory.exists() {
            std::fs::remove_dir_all(directory).map_err(Fault::disk(directory))?;
        }
        std::fs::create_dir_all(directory).map_err(Fault::disk(directory))?;
        Ok(SpillRoom { env: Env::system(), directory: directory.to_owned() })
    }

    /// For when a query starts. If the disk cannot be asked, the last limit stays.
    pub fn update_limit(&self, resources: &RuntimeEnv) {
        let Ok(space) = self.env.disk.space(&self.directory) else { return };
        let room_bytes = space.free_bytes.saturating_add(resources.disk_manager.used_disk_space());
        resources.disk_manager.set_max_temp_directory_size(room_bytes / 2).expect("spilling is enabled");
    }
}
