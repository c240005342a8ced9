//! The tokens of a text, as PostgreSQL's default parser finds them (`wparser_def.c`, 14 to 19).
//!
//! ```text
//! see http://a.org/x, re-run   word, blank, markup `http://`, URL `a.org/x,`, its host, its path,
//!                              blank, compound `re-run`, `re`, blank, `run`
//! ```
//!
//! That parser is a table of states with a stack for going back. Here each kind of token has a function,
//! which takes an offset and gives the token's end, and alternatives are tried in the table's order.
//! Its oddities are kept, since a stored vector has them too.

use freshet_types::{SqlError, SqlResult};

use crate::known::letters::Letters;

/// Some texts make the parser go back so often that its time is quadratic. It may look at each byte so many times.
const LOOKS_FOR_A_BYTE: usize = 64;
const LOOKS_MIN: usize = 1 << 22;
/// How many `@` may follow each other in what might be an address.
const DEPTH_MAX: usize = 64;

/// PostgreSQL's 23 kinds of token, as far as configurations and headlines tell them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Also a part of a compound.
    Word(Spelling),
    /// Words with hyphens between them. Its parts follow it.
    Compound(Spelling),
    /// Also a version, such as `1.2.3`.
    Number,
    /// Its host and its path follow it.
    Url,
    Host,
    /// An email address, a file's path or that of a URL.
    Address,
    Blank,
    Tag,
    /// A protocol, or an entity such as `&amp;`.
    Markup,
}

/// What a word is made of. Each allows more than the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spelling {
    Ascii,
    Letters,
    WithDigits,
}

#[derive(Clone, Copy)]
pub struct Token<'t> {
    pub kind: Kind,
    pub text: &'t str,
}

/// A token's kind, and the offset of its end.
type Found = (Kind, usize);

/// What the last token says of the next.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Expected {
    Anything,
    PartOfCompound,
    PathOfUrl,
}

/// How much of a host's name has been read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InHost {
    AfterDot,
    /// After a hyphen or an underscore.
    AfterJoiner,
    /// In a label that cannot be the last.
    Label,
    /// After a dot and one letter, and after a dot and several.
    Letter,
    Domain,
}

/// The same for a file's path.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InPath {
    AfterSlash,
    AfterTilde,
    AfterFirstDot,
    AfterSlashAndDot,
    AfterTwoDots,
    Name,
    AfterDotInName,
}

pub struct Parser<'t, 'a> {
    text: &'t str,
    letters: Letters<'a>,
    at: usize,
    expected: Expected,
    /// Within `<script>` or `<style>`, everything but a tag is blank.
    is_in_script: bool,
    /// A host is to end before its path. The first `@` or end of a host that is met clears this.
    wants_host: bool,
    /// How many addresses it is looking for the host of.
    depth: usize,
    looks_left: isize,
}

fn is_url_byte(byte: u8) -> bool {
    byte.is_ascii_graphic() && !b"\"<>\\^`{|}".contains(&byte)
}

impl<'t, 'a> Parser<'t, 'a> {
    /// `letters` must be those of `text`.
    pub fn new(text: &'t str, letters: Letters<'a>) -> Parser<'t, 'a> {
        let looks_left = (LOOKS_MIN + text.len() * LOOKS_FOR_A_BYTE) as isize;
        let expected = Expected::Anything;
        Parser { text, letters, at: 0, expected, is_in_script: false, wants_host: false, depth: 0, looks_left }
    }

    /// The next token, or `None` at the end.
    pub fn next_token(&mut self) -> SqlResult<Option<Token<'t>>> {
        let (start, found) = (self.at, self.find());
        if self.looks_left < 0 {
            return Err(SqlError::unsupported("finding the words of a text with such a long run of punctuation"));
        }
        let Some((kind, end)) = found else { return Ok(None) };
        match kind {
            Kind::Url => self.wants_host = true,
            Kind::Compound(_) => self.expected = Expected::PartOfCompound,
            _ => self.at = end,
        }
        Ok(Some(Token { kind, text: &self.text[start..end] }))
    }

    /// Zero past the end, which no text has.
    #[inline]
    fn byte(&self, at: usize) -> u8 {
        self.text.as_bytes().get(at).copied().unwrap_or(0)
    }

    #[inline]
    fn char(&self, at: usize) -> char {
        self.text.get(at..).and_then(|rest| rest.chars().next()).unwrap_or('\0')
    }

    /// The offset of the first character from `at` on that fails `test`.
    #[inline]
    fn skip(&self, at: usize, test: impl Fn(char) -> bool) -> usize {
        self.text[at..].find(|it| !test(it)).map_or(self.text.len(), |length| at + length)
    }

    fn skip_digits(&self, at: usize) -> usize {
        self.skip(at, |it| it.is_ascii_digit())
    }

    fn is_alphanumeric(&self, character: char) -> bool {
        character.is_ascii_digit() || self.letters.is_letter(character)
    }

    fn is_letter_or_mark(&self, character: char) -> bool {
        self.letters.is_letter(character) || self.letters.is_mark(character)
    }

    fn charge(&mut self, bytes: usize) {
        self.looks_left = self.looks_left.saturating_sub_unsigned(bytes);
    }

    fn find(&mut self) -> Option<Found> {
        let at = self.at;
        let first = self.text[at..].chars().next()?;
        let next = at + first.len_utf8();
        match std::mem::replace(&mut self.expected, Expected::Anything) {
            Expected::PathOfUrl => return Some((Kind::Address, self.skip_url(next))),
            Expected::PartOfCompound if let Some(part) = self.part(at) => {
                self.expected = Expected::PartOfCompound;
                return Some(part);
            }
            _ => {}
        }
        let found = match first {
            '<' => self.tag(at)?.map(|end| (Kind::Tag, end)),
            _ if self.is_in_script => None,
            'a'..='z' | 'A'..='Z' => Some(self.ascii_word(at)),
            '0'..='9' => Some(self.unsigned(at)),
            '-' | '+' if self.byte(next).is_ascii_digit() => Some(self.signed(next)),
            '&' => self.entity(next).map(|end| (Kind::Markup, end)),
            '~' => self.path(next, InPath::AfterTilde),
            '/' => self.path(next, InPath::AfterSlash),
            '.' => self.path(next, InPath::AfterFirstDot),
            _ if self.letters.is_letter(first) => Some(self.word(at, Spelling::Letters)),
            _ => None,
        };
        let is_blank = |it| it != '<' && (self.is_in_script || !"-+&/".contains(it) && !self.is_alphanumeric(it));
        found.or_else(|| Some((Kind::Blank, self.skip(next, is_blank))))
    }

    fn ascii_word(&mut self, at: usize) -> Found {
        let end = self.skip(at, |it| it.is_ascii_alphabetic());
        let longer = match self.byte(end) {
            b'.' => self.host(end + 1, InHost::AfterDot).or_else(|| self.path(end + 1, InPath::AfterDotInName)),
            b'-' | b'_' => self.host(end + 1, InHost::AfterJoiner),
            b'@' => self.email(end + 1),
            b':' => self.text[end..].starts_with("://").then_some((Kind::Markup, end + 3)),
            b'/' => self.path(end + 1, InPath::AfterSlash),
            b'0'..=b'9' => self.host(end + 1, InHost::Label),
            _ => None,
        };
        longer.unwrap_or_else(|| self.word(end, Spelling::Ascii))
    }

    /// Goes through letters, marks and digits, which may add to the spelling.
    fn spell(&self, at: usize, mut spelling: Spelling) -> (Spelling, usize) {
        for (length, character) in self.text[at..].char_indices() {
            match character {
                'a'..='z' | 'A'..='Z' => {}
                '0'..='9' => spelling = Spelling::WithDigits,
                _ if self.is_letter_or_mark(character) => spelling = spelling.max(Spelling::Letters),
                _ => return (spelling, at + length),
            }
        }
        (spelling, self.text.len())
    }

    /// The rest of a word that is no host.
    fn word(&mut self, at: usize, spelling: Spelling) -> Found {
        let (spelling, end) = self.spell(at, spelling);
        let longer = match (self.byte(end), spelling) {
            (b'-', _) => self.compound(end, spelling),
            (b'@', Spelling::WithDigits) => self.email(end + 1),
            (b'/', Spelling::WithDigits) => self.path(end + 1, InPath::AfterSlash),
            (b'.', Spelling::WithDigits) => self.path(end + 1, InPath::AfterDotInName),
            _ => None,
        };
        longer.unwrap_or((Kind::Word(spelling), end))
    }

    /// Whether a part of a compound begins here: with a letter, or with digits that are not all of it.
    fn begins_part(&self, at: usize) -> bool {
        match self.skip_digits(at) {
            after if after == at => self.letters.is_letter(self.char(at)),
            after => self.is_letter_or_mark(self.char(after)),
        }
    }

    fn compound(&self, hyphen: usize, mut spelling: Spelling) -> Option<Found> {
        let mut end = hyphen;
        while self.byte(end) == b'-' && self.begins_part(end + 1) {
            (spelling, end) = self.spell(end + 1, spelling);
        }
        (end > hyphen).then_some((Kind::Compound(spelling), end))
    }

    fn part(&self, at: usize) -> Option<Found> {
        if self.byte(at) == b'-' {
            let next = self.char(at + 1);
            return (next.is_ascii_digit() || self.is_letter_or_mark(next)).then_some((Kind::Blank, at + 1));
        }
        self.begins_part(at).then(|| self.spell(at, Spelling::Ascii)).map(|(spelling, end)| (Kind::Word(spelling), end))
    }

    fn unsigned(&mut self, at: usize) -> Found {
        let end = self.skip_digits(at);
        let longer = match self.char(end) {
            '.' => self.host(end + 1, InHost::AfterDot).or_else(|| Some((Kind::Number, self.decimal_or_version(end)?))),
            '-' | '_' => self.host(end + 1, InHost::AfterJoiner),
            '@' => self.email(end + 1),
            '/' => self.path(end + 1, InPath::AfterSlash),
            _ if let Some(end) = self.exponent(end) => Some((Kind::Number, end)),
            letter
                if letter.is_ascii_alphabetic()
                    && let Some(host) = self.host(end + 1, InHost::Label) =>
            {
                Some(host)
            }
            other => self.is_letter_or_mark(other).then(|| self.word(end, Spelling::WithDigits)),
        };
        longer.unwrap_or((Kind::Number, end))
    }

    /// A dot and some digits.
    fn fraction(&self, at: usize) -> Option<usize> {
        (self.byte(at) == b'.' && self.byte(at + 1).is_ascii_digit()).then(|| self.skip_digits(at + 1))
    }

    fn exponent(&self, at: usize) -> Option<usize> {
        let digits = at + 1 + usize::from(matches!(self.byte(at + 1), b'+' | b'-'));
        (matches!(self.byte(at), b'e' | b'E') && self.byte(digits).is_ascii_digit()).then(|| self.skip_digits(digits))
    }

    fn decimal_or_version(&self, dot: usize) -> Option<usize> {
        let end = self.fraction(dot)?;
        self.exponent(end).or_else(|| std::iter::successors(Some(end), |&end| self.fraction(end)).last())
    }

    fn signed(&self, digits: usize) -> Found {
        let whole = self.skip_digits(digits);
        match self.fraction(whole) {
            // A version has no sign.
            Some(end) if self.fraction(end).is_some() => (Kind::Blank, digits),
            end => (Kind::Number, self.exponent(end.unwrap_or(whole)).or(end).unwrap_or(whole)),
        }
    }

    /// The rest of a host, or of an address or a URL that begins like one.
    fn host(&mut self, start: usize, mut state: InHost) -> Option<Found> {
        // The last place at which the name might have ended.
        let (mut at, mut shorter) = (start, None);
        loop {
            let byte = self.byte(at);
            let is_in_label = !matches!(state, InHost::AfterDot | InHost::AfterJoiner);
            if state == InHost::Domain && !byte.is_ascii_alphanumeric() {
                shorter = Some(at);
            }
            state = match (byte, state) {
                (b'a'..=b'z' | b'A'..=b'Z', InHost::AfterDot) => InHost::Letter,
                (b'a'..=b'z' | b'A'..=b'Z', InHost::Letter | InHost::Domain) => InHost::Domain,
                _ if byte.is_ascii_alphanumeric() => InHost::Label,
                (b'.', _) if is_in_label => InHost::AfterDot,
                (b'-' | b'_', _) if is_in_label => InHost::AfterJoiner,
                (b'@', _) if is_in_label && let Some(address) = self.email(at + 1) => return Some(address),
                (b':', InHost::Domain) if self.byte(at + 1).is_ascii_digit() => {
                    return Some(self.end_of_host(self.skip_digits(at + 1)));
                }
                _ => break,
            };
            at += 1;
        }
        self.charge(at - start);
        shorter.map(|end| self.end_of_host(end))
    }

    fn end_of_host(&mut self, end: usize) -> Found {
        if end < self.text.len() && std::mem::take(&mut self.wants_host) {
            self.expected = Expected::PathOfUrl;
        } else if self.byte(end) == b'/' && is_url_byte(self.byte(end + 1)) {
            return (Kind::Url, self.skip_url(end));
        }
        (Kind::Host, end)
    }

    fn skip_url(&self, at: usize) -> usize {
        self.skip(at, |it| it.is_ascii() && is_url_byte(it as u8))
    }

    /// What follows the `@` of an address.
    fn email(&mut self, at: usize) -> Option<Found> {
        if self.depth == DEPTH_MAX {
            self.looks_left = -1;
        }
        if std::mem::take(&mut self.wants_host) || self.looks_left < 0 || !self.byte(at).is_ascii_alphanumeric() {
            return None;
        }
        let mut inner = Parser { at, expected: Expected::Anything, wants_host: true, depth: self.depth + 1, ..*self };
        let (kind, end) = inner.find()?;
        self.looks_left = inner.looks_left;
        self.charge(end - at);
        (kind == Kind::Host).then_some((Kind::Address, end))
    }

    /// The rest of a file's path.
    fn path(&mut self, start: usize, mut state: InPath) -> Option<Found> {
        // The last place at which the path might have ended.
        let (mut at, mut shorter) = (start, None);
        loop {
            let byte = self.byte(at);
            let may_end = match state {
                InPath::AfterTwoDots => matches!(byte, 0 | b'/') || self.letters.is_space(self.char(at)),
                _ => state == InPath::Name,
            };
            shorter = may_end.then_some(at).or(shorter);
            let is_in_name = byte.is_ascii_alphanumeric() || byte == b'_';
            state = match (byte, state) {
                (b'/', InPath::AfterSlash | InPath::AfterDotInName) => break,
                (b'/', _) => InPath::AfterSlash,
                (_, InPath::AfterTwoDots) => break,
                (b'.', InPath::AfterFirstDot | InPath::AfterSlashAndDot) => InPath::AfterTwoDots,
                (_, InPath::AfterFirstDot) => break,
                (b'.', InPath::AfterSlash) => InPath::AfterSlashAndDot,
                (b'.', InPath::Name) => InPath::AfterDotInName,
                (b'~', InPath::AfterSlash) => InPath::AfterTilde,
                (b'-', InPath::Name) => InPath::Name,
                _ if is_in_name => InPath::Name,
                _ => break,
            };
            at += 1;
        }
        self.charge(at - start);
        shorter.map(|end| (Kind::Address, end))
    }

    /// What follows the `&` of an entity.
    fn entity(&self, at: usize) -> Option<usize> {
        let (start, end) = match (self.byte(at), self.byte(at + 1)) {
            (b'#', b'x' | b'X') => (at + 2, self.skip(at + 2, |it| it.is_ascii_hexdigit())),
            (b'#', _) => (at + 1, self.skip_digits(at + 1)),
            (b'a'..=b'z' | b'A'..=b'Z' | b':' | b'_', _) => (at, self.skip_name(at)),
            _ => return None,
        };
        (end > start && self.byte(end) == b';').then_some(end + 1)
    }

    fn skip_name(&self, at: usize) -> usize {
        self.skip(at, |it| self.is_alphanumeric(it) || ":_.-".contains(it))
    }

    /// The end of the tag that opens at `start`, if it is one. `None` outside if the text has no more tokens.
    fn tag(&mut self, start: usize) -> Option<Option<usize>> {
        let name_end = match self.text.as_bytes()[start + 1..] {
            [b'!', b'-', b'-', ..] => {
                let length = self.text[start + 4..].find("-->");
                self.charge(length.unwrap_or(self.text.len() - start));
                return Some(length.map(|length| start + length + 7));
            }
            [b'!', b'd' | b'D', ..] | [b'?', b'x', ..] => return self.attributes(start + 3),
            [b'/', b'a'..=b'z' | b'A'..=b'Z', ..] => self.skip_name(start + 2),
            [b'a'..=b'z' | b'A'..=b'Z' | b':' | b'_', ..] => self.skip_name(start + 1),
            _ => return Some(None),
        };
        if self.byte(name_end) != b'>' && !self.letters.is_space(self.char(name_end)) {
            return Some(self.text[name_end..].starts_with("/>").then_some(name_end + 2));
        }
        let name = &self.text[start + 1..name_end];
        if ["script", "style"].iter().any(|it| name.trim_start_matches('/').eq_ignore_ascii_case(it)) {
            self.is_in_script = !name.starts_with('/');
        }
        self.attributes(name_end)
    }

    /// The rest of a tag, with the result of [`Parser::tag`].
    fn attributes(&mut self, start: usize) -> Option<Option<usize>> {
        let (mut characters, mut quote) = (self.text[start..].chars(), None);
        let is_tag = loop {
            let mut character = characters.next();
            if quote.is_some() && character == Some('\\') && characters.next().is_some() {
                // What follows an escaped character can escape nothing. If nothing follows, PostgreSQL stops for good.
                character = Some(characters.next()?);
            }
            match (character, quote) {
                (None, _) => break false,
                (_, Some(_)) => quote = quote.filter(|_| character != quote),
                (Some('>'), None) => break true,
                (Some('\'' | '"'), None) => quote = character,
                (Some(it), None)
                    if it.is_ascii_alphanumeric() || "=-_#/:.&?%~".contains(it) || self.letters.is_space(it) => {}
                _ => break false,
            }
        };
        let end = self.text.len() - characters.as_str().len();
        self.charge(end - start);
        Some(is_tag.then_some(end))
    }
}
