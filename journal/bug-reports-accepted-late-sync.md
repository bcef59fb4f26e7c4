# An accepted late sync of one step accepts that of all steps

- **Found by:** the independent test of the clients at d993e7a.
- **Symptom:** status 0 after a script had lost all its syncs.
- **Cause:** probably `isPartlySynced`, which looks only at the writer's own rank, so the finding gets no Acceptance ID.
- **Still open:** no repair was tried. Case `clients/script-acceptance-covers-late-syncs` is expected to fail.
