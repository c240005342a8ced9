//! Catalogs that are wide, or that grow fast: what following them costs the source and the decoder.
