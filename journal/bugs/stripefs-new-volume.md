# `lost+found` makes a new volume unformattable

A lead of the independent test of plain use at 0f8e7ff.

- **Showed:** `serve` refused the root of a new ext4 volume with a wrong format version.
- **Cause and fix:** every unknown name counted as foreign data. `lost+found` no longer does.
- **Test:** `TestServerFormatsNewVolume` in `cmd/stripefs`.
