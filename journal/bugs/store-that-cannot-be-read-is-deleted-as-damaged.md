# A replica deleted a store that it could not open

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run test.
- **How it showed:** `sudo freshet replica --salvage` left files of root's in a stopped replica's directory. The replica took "Permission denied" for damage, and deleted the last copy of commits that the source had lost. So it did with a sound store whose file `copy` was missing, damaged or old. A kept copy that had lost its mark was deleted too.
- **Cause:** RocksDB wraps an error of the system in errors of other kinds, and all of those counted as damage. Any store that `copy` did not name counted as an unfinished base backup.
- **Fix:** An error of the system stops the node. A store that does not open, or that nothing names, is moved aside until its commits are known to be elsewhere. A node refuses the directory of another user, and root's `--salvage` becomes that user. See [Files that must agree](../710-files-that-must-agree.md).
- **Test:** `postgres_source/kept_copies/moved_aside.rs`.
- **Cost:** A damaged store keeps its room until the next one answers, unless that needs the room. One whose stream is damaged too stays in `kept/` until a person removes it.
