//! A primary and its standbys in one URL: which is followed, what is left on each, and how fresh replicas then are.
