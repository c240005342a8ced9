//! The C library's locales and the system's ICU, called as PostgreSQL calls them. No crate can stand in: an order
//! is the source's only if it comes from the same version of the same library.
//!
//! This is the only file with `unsafe`. It wraps the calls and decides nothing. Both libraries allow any number of
//! threads to read one locale, and neither a locale nor a library is freed while anything can still call it.

#![allow(unsafe_code)]

use std::cmp::Ordering;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::null_mut;

use libc::locale_t;
use libloading::Library;
use smallvec::SmallVec;

unsafe extern "C" {
    fn strcoll_l(left: *const c_char, right: *const c_char, locale: locale_t) -> c_int;
    fn strxfrm_l(key: *mut c_char, text: *const c_char, room: usize, locale: locale_t) -> usize;
    fn towlower_l(character: u32, locale: locale_t) -> u32;
    fn towupper_l(character: u32, locale: locale_t) -> u32;
    fn wctype_l(class: *const c_char, locale: locale_t) -> usize;
    fn iswctype_l(character: u32, class: usize, locale: locale_t) -> c_int;
}

pub struct LibcLocale(locale_t);

// SAFETY: a locale never changes once it is made.
unsafe impl Send for LibcLocale {}
unsafe impl Sync for LibcLocale {}

/// `None` unless the C library is GNU's, which is the only one whose version PostgreSQL reports on Linux.
pub fn libc_version() -> Option<String> {
    #[cfg(target_env = "gnu")]
    // SAFETY: it returns a constant string.
    return Some(unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) }.to_string_lossy().into_owned());
    #[cfg(not(target_env = "gnu"))]
    None
}

// SAFETY, of each call here: the locale is alive, each string ends in a zero, and each length is its buffer's.
impl LibcLocale {
    pub fn open(name: &str) -> Option<LibcLocale> {
        let name = CString::new(name).ok().filter(|name| !name.is_empty())?;
        let locale = unsafe { libc::newlocale(libc::LC_COLLATE_MASK | libc::LC_CTYPE_MASK, name.as_ptr(), null_mut()) };
        (!locale.is_null()).then(|| LibcLocale(locale))
    }

    pub fn compare(&self, left: &str, right: &str) -> Ordering {
        let (left, right) = (terminated(left), terminated(right));
        unsafe { strcoll_l(left.as_ptr().cast(), right.as_ptr().cast(), self.0) }.cmp(&0)
    }

    pub fn transform(&self, text: &str) -> Vec<u8> {
        let text = terminated(text);
        filled(12 * text.len(), |key: &mut [u8]| unsafe {
            strxfrm_l(key.as_mut_ptr().cast(), text.as_ptr().cast(), key.len(), self.0)
        })
    }

    pub fn change_case(&self, character: char, to_upper: bool) -> char {
        let change = if to_upper { towupper_l } else { towlower_l };
        char::from_u32(unsafe { change(character.into(), self.0) }).unwrap_or(character)
    }

    pub fn class(&self, name: &str) -> impl Fn(char) -> bool + use<'_> {
        let class = unsafe { wctype_l(terminated(name).as_ptr().cast(), self.0) };
        move |character| class != 0 && unsafe { iswctype_l(character.into(), class, self.0) } != 0
    }
}

impl Drop for LibcLocale {
    fn drop(&mut self) {
        // SAFETY: nothing borrows it any more.
        unsafe { libc::freelocale(self.0) }
    }
}

/// One major version of ICU. Several can be installed, and loaded, side by side.
#[derive(Clone, Copy)]
pub struct Icu {
    library: &'static Library,
    major: u32,
}

type Status = c_int;
type Handle = *mut c_void;
type ChangeCase = unsafe extern "C" fn(*mut u16, i32, *const u16, i32, *const c_char, *mut Status) -> i32;

pub struct IcuLocale {
    icu: Icu,
    name: CString,
    collator: Handle,
    compare: unsafe extern "C" fn(Handle, *const u8, i32, *const u8, i32, *mut Status) -> c_int,
    sort_key: unsafe extern "C" fn(Handle, *const u16, i32, *mut u8, i32) -> i32,
    lower: ChangeCase,
    upper: ChangeCase,
}

// SAFETY: only functions that take a constant collator are called once it is open.
unsafe impl Send for IcuLocale {}
unsafe impl Sync for IcuLocale {}

// SAFETY, of each call in these two blocks: a function is given the type that ICU's headers declare, which ICU keeps
// from one version to the next. The collator is open, and each length is its buffer's.
impl Icu {
    /// The library stays loaded for good.
    pub fn load(major: u32) -> Option<Icu> {
        let library = unsafe { Library::new(format!("libicui18n.so.{major}")) }.ok()?;
        Some(Icu { library: Box::leak(Box::new(library)), major })
    }

    unsafe fn function<F: Copy>(self, name: &str) -> Option<F> {
        unsafe { self.library.get::<F>(format!("{name}_{}", self.major).as_bytes()) }.ok().map(|function| *function)
    }

    pub fn open(self, locale: &str, rules: Option<&str>) -> Option<IcuLocale> {
        type Open = unsafe extern "C" fn(*const c_char, *mut Status) -> Handle;
        type GetRules = unsafe extern "C" fn(Handle, *mut i32) -> *const u16;
        type OpenRules = unsafe extern "C" fn(*const u16, i32, c_int, c_int, *mut c_void, *mut Status) -> Handle;
        const DEFAULT: c_int = -1;
        let (name, mut status) = (CString::new(locale).ok()?, 0);
        unsafe {
            let (compare, sort_key) = (self.function("ucol_strcollUTF8")?, self.function("ucol_getSortKey")?);
            let (lower, upper) = (self.function("u_strToLower")?, self.function("u_strToUpper")?);
            let collator = self.function::<Open>("ucol_open")?(name.as_ptr(), &mut status);
            let open = |collator, status: Status| {
                (status <= 0).then(|| IcuLocale {
                    icu: self,
                    name: name.clone(),
                    collator,
                    compare,
                    sort_key,
                    lower,
                    upper,
                })
            };
            let (plain, mut length) = (open(collator, status)?, 0);
            let Some(rules) = rules else { return Some(plain) };
            let own = self.function::<GetRules>("ucol_getRules")?(plain.collator, &mut length);
            let own = if length > 0 { std::slice::from_raw_parts(own, length as usize) } else { &[] };
            let all: Vec<u16> = own.iter().copied().chain(rules.encode_utf16()).collect();
            let open_rules = self.function::<OpenRules>("ucol_openRules")?;
            open(open_rules(all.as_ptr(), count(&all), DEFAULT, DEFAULT, null_mut(), &mut status), status)
        }
    }
}

impl IcuLocale {
    /// The collator's version, as PostgreSQL prints it.
    pub fn version(&self) -> Option<String> {
        let mut parts = [0_u8; 4];
        unsafe {
            self.icu.function::<unsafe extern "C" fn(Handle, *mut u8)>("ucol_getVersion")?(
                self.collator,
                parts.as_mut_ptr(),
            )
        };
        let shown = parts.iter().rposition(|&part| part != 0).map_or(2, |last| (last + 1).max(2));
        Some(parts[..shown].iter().map(u8::to_string).collect::<Vec<_>>().join("."))
    }

    pub fn compare(&self, left: &str, right: &str) -> Ordering {
        let (left, right) = (left.as_bytes(), right.as_bytes());
        unsafe { (self.compare)(self.collator, left.as_ptr(), count(left), right.as_ptr(), count(right), &mut 0) }
            .cmp(&0)
    }

    /// It has no zero byte.
    pub fn sort_key(&self, text: &str) -> Vec<u8> {
        let text = utf16(text);
        let mut key = filled(4 * text.len() + 16, |key: &mut [u8]| unsafe {
            (self.sort_key)(self.collator, text.as_ptr(), count(&text), key.as_mut_ptr(), count(key)) as usize
        });
        key.pop();
        key
    }

    pub fn change_case(&self, text: &str, to_upper: bool) -> String {
        let (text, change) = (utf16(text), if to_upper { self.upper } else { self.lower });
        String::from_utf16_lossy(&filled(text.len() + 8, |out: &mut [u16]| unsafe {
            change(out.as_mut_ptr(), count(out), text.as_ptr(), count(&text), self.name.as_ptr(), &mut 0) as usize
        }))
    }

    /// `name` must be one of the C library's classes, for each of which ICU has a function of one type.
    pub fn class(&self, name: &'static str) -> Option<impl Fn(char) -> bool + use<>> {
        let test = unsafe { self.icu.function::<unsafe extern "C" fn(i32) -> i8>(&format!("u_is{name}")) }?;
        Some(move |character| unsafe { test(character as i32) } != 0)
    }
}

impl Drop for IcuLocale {
    fn drop(&mut self) {
        // SAFETY: nothing borrows the collator any more.
        unsafe {
            self.icu.function::<unsafe extern "C" fn(Handle)>("ucol_close").inspect(|close| close(self.collator))
        };
    }
}

fn terminated(text: &str) -> SmallVec<[u8; 128]> {
    let mut bytes = SmallVec::from_slice(text.as_bytes());
    bytes.push(0);
    bytes
}

fn utf16(text: &str) -> SmallVec<[u16; 128]> {
    text.encode_utf16().collect()
}

fn count<T>(buffer: &[T]) -> i32 {
    buffer.len().try_into().expect("a value is far shorter than 2 GB")
}

/// `fill` returns how much it has to write, whether or not there was room for that.
fn filled<T: Copy + Default>(guess: usize, fill: impl Fn(&mut [T]) -> usize) -> Vec<T> {
    let mut buffer = vec![T::default(); guess];
    loop {
        let length = fill(&mut buffer);
        if length < buffer.len() {
            buffer.truncate(length);
            return buffer;
        }
        buffer.resize(length + 1, T::default());
    }
}
