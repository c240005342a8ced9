# Without credentials, any user of the machine read every table

**Fixed.**

- **Kind:** Security
- **Found by:** a model-run reading of the defaults. The manual warned of it.
- **How it showed:** After the quick start, another user's `psql` logged in under any name. The peer port gave that user a base backup too.
- **Cause:** Loopback was taken to be private, while the data directories were closed to other users.
- **Fix:** A node with no credentials asks the kernel (sock_diag) who owns the other end of each connection, on both ports, and admits only its own user and root.
  A socket that has been closed is reported as root's, so one with no inode is refused; so is a listener that the kernel offers in place of a socket that is gone.
  A cancel needs only its secret. Reading `/proc/net/tcp` was rejected, since it walks every socket of the machine for each login. Making credentials
  in `cluster up` was rejected, since the quick start would then need a password.
- **Test:** `only_its_own_user_and_root_get_in_unless_it_is_insecure` in `security/local_users.rs`.
- **Cost:** One netlink request for each connection. A pooler or `postgres_fdw` that runs as another user needs `--credentials` or `--insecure`, and the test of `postgres_fdw` now gives that. The HTTP port stays open.
