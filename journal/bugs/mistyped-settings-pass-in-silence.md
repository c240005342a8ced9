# `--log warning` turned the log off, and four other slips passed in silence

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** trying each flag as people mistype it.
- **How it showed:** with `--log warning` a node logged nothing. Nodes also started with `--max-source-wal 100`, which is 100 bytes, with `--max-connections 0`, with a `--login-timeout` or
  `--send-timeout` of 0, and with a file that set `config`, which was ignored.
- **Cause:** the logging library takes an unknown word for the one module to log. The others had no check.
- **Fix:** each is an error that names the flag.
- **Test:** `tools/e2e/tests/e2e/mistyped_settings.rs`, which takes the flags from each role's help.
- **Cost:** a module in `--log` needs its level.
