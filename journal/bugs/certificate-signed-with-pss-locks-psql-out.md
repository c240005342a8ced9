# A certificate that was signed with RSA-PSS locked every libpq client out

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** After a renewal by an authority that signs with PSS and SHA-384, psql was refused while `/health` was 200. SHA-224 did the same.
- **Cause:** libpq binds a login to the signature's own hash. pgwire takes SHA-256 for any signature that it does not know, and has no way to be given the hash.
- **Fix:** Channel binding is offered only where pgwire's hash is the right one. Other clients log in with plain SCRAM.
- **Test:** `psql_logs_in_whatever_has_signed_the_certificate` in `security/certificates.rs`.
- **Cost:** `channel_binding=require` fails with such a certificate, where PostgreSQL binds.
