//! The Bind message. There is one for nearly every statement, so it is read where it lies, with nothing allocated.

use freshet_types::SqlResult;

use super::protocol_violation;

pub struct Bind<'a> {
    pub portal: &'a [u8],
    pub statement: &'a [u8],
    pub parameter_formats: &'a [[u8; 2]],
    pub parameters: Parameters<'a>,
    pub result_formats: &'a [[u8; 2]],
}

/// Each is `None` if it is NULL.
#[derive(Clone)]
pub struct Parameters<'a> {
    pub count: usize,
    bytes: &'a [u8],
}

impl<'a> Bind<'a> {
    pub fn read(body: &'a [u8]) -> SqlResult<Bind<'a>> {
        Bind::take(body).ok_or_else(|| protocol_violation("invalid message format"))
    }

    fn take(mut body: &'a [u8]) -> Option<Bind<'a>> {
        let (portal, statement) = (name(&mut body)?, name(&mut body)?);
        let parameter_formats = codes(&mut body)?;
        let parameters = Parameters { count: count(&mut body)?, bytes: body };
        (0..parameters.count).try_for_each(|_| value(&mut body).map(drop))?;
        let result_formats = codes(&mut body)?;
        body.is_empty().then_some(Bind { portal, statement, parameter_formats, parameters, result_formats })
    }
}

impl<'a> Iterator for Parameters<'a> {
    type Item = Option<&'a [u8]>;

    fn next(&mut self) -> Option<Self::Item> {
        self.count = self.count.checked_sub(1)?;
        value(&mut self.bytes)
    }
}

fn name<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let name = bytes.split_off(..bytes.iter().position(|&byte| byte == 0)?)?;
    bytes.split_off_first().map(|_| name)
}

fn count(bytes: &mut &[u8]) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.split_off(..2)?.first_chunk()?).into())
}

fn codes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [[u8; 2]]> {
    let count = count(bytes)?;
    Some(bytes.split_off(..2 * count)?.as_chunks().0)
}

fn value<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match i32::from_be_bytes(*bytes.split_off(..4)?.first_chunk()?) {
        -1 => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}
