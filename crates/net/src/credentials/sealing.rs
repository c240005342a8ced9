//! Encrypts the password verifiers of a source's roles, so that no stream, store or dump of either shows one.
//!
//! The key comes of a secret in `users.toml`, which holds verifiers anyway. The cipher is AES-GCM-SIV with a
//! fixed nonce. That reveals only whether a role's verifier has changed, which a decoder must be able to tell.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};

/// The same secret signs each name that a client tries, for a salt that the client sees. No name has a zero byte.
const PURPOSE: &[u8] = b"\0the source's passwords";

/// The key that all nodes with one `users.toml` share.
pub struct VerifierKey(LessSafeKey);

impl VerifierKey {
    pub(super) fn from_secret(secret: &[u8]) -> VerifierKey {
        let bytes = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), PURPOSE);
        VerifierKey(LessSafeKey::new(
            UnboundKey::new(&AES_256_GCM_SIV, bytes.as_ref()).expect("SHA-256 gives 32 bytes"),
        ))
    }

    /// Encrypts the verifier of the role that has this oid.
    pub fn seal(&self, role: u32, verifier: String) -> String {
        let mut bytes = verifier.into_bytes();
        let sealed = self.0.seal_in_place_append_tag(nonce(), Aad::from(role.to_be_bytes()), &mut bytes);
        sealed.expect("a verifier is far below the cipher's limit");
        BASE64_STANDARD.encode(bytes)
    }

    /// `None` if it was sealed under another key, or for another role.
    pub fn open(&self, role: u32, sealed: &str) -> Option<String> {
        let mut bytes = BASE64_STANDARD.decode(sealed).ok()?;
        let verifier = self.0.open_in_place(nonce(), Aad::from(role.to_be_bytes()), &mut bytes).ok()?;
        String::from_utf8(verifier.into()).ok()
    }
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}
