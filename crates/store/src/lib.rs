//! Row versions and their visibility.
