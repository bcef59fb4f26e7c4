# A `restart` that renames across directories passed without a sync

Found by the independent test of the core at 96954ca. One unused `mkdir` in `setup` turned the finding into a pass.

- Cause: directories were only placed apart. A rename between servers is durable on return, and one within a server is not.
- Fix: if `restart` can reach `rename`, each directory is also placed alone, which joins any two others apart from any third.
  Beyond four directories, those whose paths differ only in digits move together.
- Cost: up to one execution per directory, and one more. Two jobs with four directories take 7.0 and 5.7 core-seconds against 4.7 and 3.7,
  and one with fewer 4.8 against 4.6 (single runs, loaded machine). Their counts of states rise.
- Test: `TestDirectoriesOfARenameInRestartArePlacedTogether`.
