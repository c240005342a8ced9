# Our slot stays on an old primary that the URL no longer reaches, and that keeps all WAL

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** With `--read pgoutput` and one address for the source, the standby was promoted and the address was moved.
  The decoder followed, and its slot stayed on the old primary, where nothing moves it or caps it.
- **Cause:** [Leftovers](switchover-leaves-the-slot-on-the-old-primary.md) were looked for only on the URL's other hosts. A server
  behind a moved address is none of those, and neither is one that was taken out of the URL.
- **Fix:** Each session notes in the catalog what address the name stood for, and with one host the address that the server gives for itself
  (`source/former_servers.rs`). On a later timeline the decoder visits those until it has cleared them. Such an address may be a stranger's, so
  it gets a password only by SCRAM, a certificate must be for the URL's name, and only leftovers of the same cluster are dropped.
  A server that neither address reaches, as behind a proxy on another network, is beyond any decoder. The log then says so.
- **Test:** `nor_on_one_that_the_address_has_moved_away_from` and `nor_if_the_decoder_was_down_for_that_switchover_…` in
  `tools/e2e/tests/e2e/postgres_source/switchover.rs`. Without the fix the slot stayed.
- **Cost:** A field in the decoder's catalog, within format 6, and a look-up of the name at each connection. The decoder dials an address that is
  not in its URL, once a minute while that is away. `source remove` and `source check` know only the URL.
