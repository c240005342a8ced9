//! `xml` is stored as text, but `xml_out` rewrites its declaration. It drops the encoding, and drops
//! the whole declaration, with one line break after it, if that says nothing else of note.

use super::text::{Printed, Text};

pub(super) fn print(bytes: &[u8], out: &mut Text) -> Printed {
    let mut scanner = Scanner(bytes);
    let declaration = scanner.declaration().filter(|_| bytes[..bytes.len() - scanner.0.len()].is_ascii());
    let content = if declaration.is_some() { scanner.0 } else { bytes };
    let Some(Declaration { version, standalone }) =
        declaration.filter(|it| it.version != b"1.0" || it.standalone.is_some())
    else {
        return out.put(content.strip_prefix(b"\n").unwrap_or(content));
    };
    out.put([b"<?xml version=\"", version, b"\""].concat())?;
    if let Some(standalone) = standalone {
        out.put([b" standalone=\"", standalone, b"\""].concat())?;
    }
    out.put("?>")?;
    out.put(content)
}

struct Declaration<'a> {
    version: &'a [u8],
    standalone: Option<&'a [u8]>,
}

struct Scanner<'a>(&'a [u8]);

impl<'a> Scanner<'a> {
    /// `None` if there is none, or `parse_xml_decl` would refuse it. Either way the text stays as it is.
    fn declaration(&mut self) -> Option<Declaration<'a>> {
        self.eat("<?xml")?;
        let version = self.attribute("version")?;
        // An attribute that is malformed stays unread, and so is found where `?>` should be.
        self.attribute("encoding");
        let standalone = self.attribute("standalone");
        self.skip_spaces();
        self.eat("?>")?;
        standalone.is_none_or(|it| it == b"yes" || it == b"no").then_some(Declaration { version, standalone })
    }

    /// Reads ` name = "value"`, or nothing.
    fn attribute(&mut self, name: &str) -> Option<&'a [u8]> {
        let mut ahead = Scanner(self.0);
        ahead.skip_spaces().then_some(())?;
        for word in [name, "="] {
            ahead.eat(word)?;
            ahead.skip_spaces();
        }
        let (quote, rest) = ahead.0.split_first().filter(|(quote, _)| b"'\"".contains(quote))?;
        let length = rest.iter().position(|byte| byte == quote)?;
        self.0 = &rest[length + 1..];
        Some(&rest[..length])
    }

    fn eat(&mut self, word: &str) -> Option<()> {
        self.0.strip_prefix(word.as_bytes()).map(|rest| self.0 = rest)
    }

    /// Returns whether there were any.
    fn skip_spaces(&mut self) -> bool {
        let count = self.0.iter().take_while(|byte| b" \t\n\r".contains(byte)).count();
        self.0 = &self.0[count..];
        count > 0
    }
}
