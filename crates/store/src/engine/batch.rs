//! Writes that reach the engine together, packed in one buffer.

#[derive(Default)]
pub struct Batch {
    bytes: Vec<u8>,
    writes: Vec<Write>,
}

/// Offsets into the batch's bytes. A write with no end is a deletion.
struct Write {
    key: usize,
    value: usize,
    end: Option<usize>,
}

impl Batch {
    pub fn with_capacity(bytes: usize) -> Batch {
        Batch { bytes: Vec::with_capacity(bytes), writes: Vec::new() }
    }

    /// The key and the value are each given in parts.
    pub fn put(&mut self, key: &[&[u8]], value: &[&[u8]]) {
        let (key, value) = (self.append(key), self.append(value));
        self.writes.push(Write { key, value, end: Some(self.bytes.len()) });
    }

    pub fn delete(&mut self, key: &[u8]) {
        let key = self.append(&[key]);
        self.writes.push(Write { key, value: self.bytes.len(), end: None });
    }

    fn append(&mut self, parts: &[&[u8]]) -> usize {
        let start = self.bytes.len();
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        start
    }

    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Each key, and its value unless it is deleted. In key order, each insertion into a memtable
    /// can start from where the last one ended.
    pub fn sorted(&mut self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let bytes = &self.bytes;
        self.writes.sort_by_key(|write| &bytes[write.key..write.value]);
        self.writes.iter().map(|write| (&bytes[write.key..write.value], write.end.map(|end| &bytes[write.value..end])))
    }
}
