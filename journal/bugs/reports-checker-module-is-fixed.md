# A weakened module of a checker counted as the same check

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** a checker imported its validation from a `--sandbox-read` directory. After that module was weakened, `--baseline` marked a missing sync `fixed`.
- **Cause:** `assertion_hash` covers only the checker's own file.
- **Fix:** the observer hashes each file outside the image that a checker opens or executes, inside the sandbox, and the coverage lists them as `checker_files`.
  Any difference between the two jobs' lists makes the cause `unverified`. The list is part of an Acceptance ID's code.
- **What failed:** comparing only the names that both jobs have. The independent test of this fix deleted a rule from a directory that the checker lists.
  Hashing 16 MiB at every lookup stalled a checker that asks for the sizes of 3,000 large files.
- **Rejected:** hashing the `--sandbox-read` directories. They hold whole Python installations, and `PYTHONPATH` is not among them.
- **Open:** installed software is left out: the system's directories, and conda or Python environments. Each work unit would hash hundreds of megabytes of libraries.
  So are the bytes after a file's first 256 KiB, and all files on another architecture than amd64. Case `clients/installed-checker-helper` is expected to fail.
- **Cost:** a checker that runs the program under test from such a directory gives `unverified` after each rebuild of it. So does one that uses a local file only when it fails; `clients/diagnostics-module-prevents-fixed` is expected to fail.
- **Tests:** cases `clients/checker-helper-change-is-fixed` and `clients/checker-tests-large-files`.
