//! An exclusion names something, and lasts through renames, moves and old disks until it is lifted.
