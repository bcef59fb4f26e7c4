#!/bin/bash
# A correct program writes each checkpoint under its final name, and its restart takes the newest archive whose CRC-32 is right.
# Without a declaration, the job prints the one that it needs. With it, the program passes.
# requires: python3
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory/run" && cd "$work_directory/run" || exit 2
cat >../program.py <<'END'
import os
import random
import sys
import zipfile

for step in map(int, sys.argv[1:]):
    with zipfile.ZipFile(f"checkpoint.{step}.zip", "w") as archive:
        archive.writestr("state", random.Random(step).randbytes(100_000))
    for path in [f"checkpoint.{step}.zip", "."]:
        os.fsync(os.open(path, os.O_RDONLY))
    if step > 0:
        os.remove(f"checkpoint.{step - 1}.zip")
END
cat >../checker.py <<'END'
#!/usr/bin/env python3
import random
import sys
import zipfile

for step in [1, 0]:
    try:
        state = zipfile.ZipFile(f"{sys.argv[1]}/run/checkpoint.{step}.zip").read("state")
    except Exception:
        continue
    sys.exit(0 if state == random.Random(step).randbytes(100_000) else 4)
sys.exit(2)
END
chmod +x ../checker.py && python3 ../program.py 0 || exit 2
crashcut trace --stripefs run=. --checker ../checker.py --output ../job.trace -- python3 ../program.py 1 || exit 2
crashcut check ../job.trace >../output
[ $? = 3 ] && grep -F "declare that: --checksummed 'checkpoint.*.zip'" ../output || exit 1
crashcut check --checksummed 'checkpoint.*.zip' ../job.trace
