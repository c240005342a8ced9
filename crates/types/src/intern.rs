//! Values that are kept once for the life of the process, so that a [`Type`](crate::Type) can refer to one and
//! still be copied freely. Only definitions of types are kept, so the memory grows with DDL and never with data.

use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::{LazyLock, Mutex, PoisonError};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub type Pool<T> = LazyLock<Mutex<HashSet<&'static T>>>;

pub trait Pooled: Eq + Hash + Sized + 'static {
    fn pool() -> &'static Pool<Self>;
}

macro_rules! pooled {
    ($($ty:ty),*) => {$(
        impl $crate::intern::Pooled for $ty {
            fn pool() -> &'static $crate::intern::Pool<$ty> {
                static POOL: $crate::intern::Pool<$ty> = std::sync::LazyLock::new(Default::default);
                &POOL
            }
        }
    )*};
}
pub(crate) use pooled;

/// Equal values have one address, so comparing two costs nothing.
pub struct Interned<T: 'static>(&'static T);

impl<T: Pooled> Interned<T> {
    pub fn new(value: T) -> Interned<T> {
        let mut pool = T::pool().lock().unwrap_or_else(PoisonError::into_inner);
        let kept = pool.get(&value).copied().unwrap_or_else(|| Box::leak(Box::new(value)));
        pool.insert(kept);
        Interned(kept)
    }

    /// The value, if it has been interned already.
    pub fn existing(value: &T) -> Option<Interned<T>> {
        T::pool().lock().unwrap_or_else(PoisonError::into_inner).get(value).copied().map(Interned)
    }

    pub fn get(self) -> &'static T {
        self.0
    }
}

impl<T> Clone for Interned<T> {
    fn clone(&self) -> Interned<T> {
        *self
    }
}

impl<T> Copy for Interned<T> {}

impl<T> Deref for Interned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0
    }
}

impl<T> PartialEq for Interned<T> {
    fn eq(&self, other: &Interned<T>) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl<T> Eq for Interned<T> {}

impl<T> Hash for Interned<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::ptr::hash(self.0, state);
    }
}

impl<T: fmt::Debug> fmt::Debug for Interned<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl<T: Serialize> Serialize for Interned<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

impl<'de, T: Pooled + Deserialize<'de>> Deserialize<'de> for Interned<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Interned<T>, D::Error> {
        T::deserialize(deserializer).map(Interned::new)
    }
}
