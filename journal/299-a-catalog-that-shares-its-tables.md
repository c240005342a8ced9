# A change of the catalog costs what it touches

- **Topic:** Behind PostgreSQL

## The problem

[263](263-one-form-for-catalog-changes.md) left passes over all tables at each change. The decoder encoded the whole catalog for
its patch, cloned it twice, listed its protections twice, wrote two versions of it to a file, and made its map of files anew.
A standby decoder encoded and decoded it all. A replica decoded every definition twice for its next status, five times a second.

## The design

- The tables are a persistent map. A version costs nothing to keep, and the difference of two costs what differs. Each reader
  keeps the version that it last saw, and asks for the difference: the replicas' definitions, the patch, the protections and
  the map of files. So no edit has to be recorded, and none can be forgotten.
- A patch lists tables. The rest of the catalog is still spliced as bytes. A checksum of the result would cost the whole
  catalog again, so a digest of the patches so far says whether one fits.
- The file `catalog` is followed by `catalog-patches`, and is written again when those pass 16 kB and 16 bytes a table.
- A replica's status reads the definitions that have been written since it last looked.

## A wrong guess

The rest of the catalog was taken to be small. With 50,000 tables in 5,000 schemas, the overrides name every table. At 50 new
columns a second the decoder then took 11 s of processor time in 10 s, and the median lag was 0.35 s. Its profile was mostly
cloning and encoding overrides, so versions now share those too. In the same run, 5,000 tables that were made in one transaction
answered after 1.2 s, with no copy, and the decoder held 239 MB, after a peak of 339 MB at its start. That is one run, of a
lightly optimized build, on a crowded machine. No run was made without these changes.

## What was set aside, untried

- **Replaying patches from the commit log,** which has them already, would spare a change its two syncs. But the log could then
  not be trimmed past the file, and a full disk must be able to trim it.
- **Separate copies for the sequencer and the node** would keep unpacked columns out of shared tables, at twice the memory.
  Instead, putting columns away replaces those tables, and the next frame hands the node the lighter version.

## What still grows with the catalog

A change of a partition sends its parent's whole definition. A new name has the overrides cloned, and a new namesake
has them sent whole. A replica's vacuum decodes all definitions in each round, and any change empties its cache of decoded ones.
