# One connection layer, with libpq's rules

- **Topic:** Security

**The problem.** The client was `tokio-postgres`'s parser and rustls, with three settings picked out of the URL by hand. Six
bugs came of that, listed below. They have one cause: people bring the strings, files and certificates that work with psql, and
we followed another set of rules. There were also two logins, the library's and the decoder's, with different checks.

## Who parses and logs in

Only the last option was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| libpq for the whole connection | Exact. But its TLS session cannot be handed to Tokio, so the stream would pass through `PQgetCopyData`, which allocates each message whole. We drop an oversized row as it arrives. It also needs `unsafe` |
| libpq's parser alone, `PQconninfoParse` | It gives the two grammars, about 100 lines here. It applies no service file, variable or password file to the string. And the parameters that are known would be those of the machine's libpq: Debian 12's has no `require_auth` |
| `tokio-postgres`'s parser | It refuses most of libpq's keywords, reads no variable or file, and adds 5432 to a host before it sees `?port=` |
| **Our own, checked against psql by a table** | Chosen. SCRAM, MD5 and the messages stay with `postgres-protocol` |

`tokio-postgres` cannot adopt a session that has logged in. The load generator needs its client, so its startup packet is
dropped and it is given a canned welcome. That leaves one login, and `require_auth` holds for every client.

## TLS

| Option | Verdict |
|---|---|
| rustls with a verifier of ours | `webpki` parses no certificate of version 1, even to check the handshake's signature. We would be writing chain validation and revocation ourselves |
| The `openssl` crate on AWS-LC | No new shared library. But it wants `aws-lc-sys` 0.47 beside our 0.48, and its rules are not OpenSSL's |
| OpenSSL, built from source | It needs Perl, does not know where the machine keeps its authorities, and gets no security updates |
| **The machine's OpenSSL 3** | Chosen. It links beside AWS-LC, whose symbols have a prefix. A build needs `libssl-dev` and `pkg-config` |

Matching a name is ours, as it is libpq's own: OpenSSL's `X509_check_host` treats addresses and partial wildcards otherwise.
Links between nodes stay on rustls. The cost of TLS to a stream or a copy was not measured.

## Where we are stricter

libpq with `sslrootcert=FILE` and its default `prefer` checks the certificate, and on failure goes on in plain. Release 0.1.0
promised a check of certificate and name for that URL, so it stays `verify-full`. libpq also ignores a revocation list that it
cannot read, and we refuse. After a refusal, `prefer` tries without TLS only for SQLSTATE class 28, so a moment of "too many
connections" never costs the encryption.

Of 331 further ways, each tried with psql 18 and `source check`, 309 had the same outcome. Freshet refused 19, all but a bare
database name by the setting's name. It had TLS where `allow` with `sslrootcert` gave psql none, ignored `replication=`, and went
on to a second host when the first had no TLS.

## A wrong guess

Setting the pinned values after the login, and reading them back, seemed enough for a pooler that drops them. Streamed rows were
then right, and copied rows still wrong. A copy's query put its settings back with `set_config(name, NULL)`, which means "as at
the login": the source's defaults again. It now names the values.

Reading `PGOPTIONS` had a side effect: a `search_path` in the decoder's shell became every replica's default. The login that reads
the source's defaults now leaves those settings out of `options`.

A pooler in transaction mode that happens to give the same idle session twice passes the reading back. Nothing that the client
sees tells it from one in session mode.

Bugs: [keywords](bugs/keyword-string-loses-its-sslmode.md), [safeguards](bugs/libpqs-safeguards-are-ignored.md),
[the port](bugs/port-parameter-leads-to-another-server.md), [certificates](bugs/certificates-of-the-manual-are-refused.md),
[logins](bugs/usual-ways-to-log-in-are-refused.md), [poolers](bugs/pooler-drops-a-setting-and-floats-lose-digits.md).
