#!/bin/sh
# Python looks for lib/python3XY.zip in each ancestor of its executable. If one of those is also an ancestor of the output directory
# of a replay, that must not count as a missing file beside the checker, whose text has "lib". The control omits the flag.
# requires: python3
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory/run" && cd "$work_directory/run" || exit 2
mkdir -p ../home/user/project/run && project_directory=$work_directory/home/user/project && cd "$project_directory/run" || exit 2
prefix=$(python3 -c 'import sys; print(sys.base_prefix)') && mkdir -p ../env/bin || exit 2
cp "$(python3 -c 'import os, sys; print(os.path.realpath(sys.executable))')" ../env/bin/python3 && ln -s "$prefix/lib" ../env/lib || exit 2
PATH=$project_directory/env/bin:$PATH
python3 -c pass || exit 2
printf '#!/usr/bin/env python3\nimport sys\nfrom pathlib import Path\nsys.exit(0 if Path(sys.argv[1], "run/pointer").read_text() else 4)\n' >../checker.py
chmod +x ../checker.py && echo old >pointer
crashcut trace --stripefs run=. --checker ../checker.py --output ../job.trace -- sh -c 'echo new >pointer' || exit 2
cd .. && crashcut check --quiet job.trace --witness-directory witnesses >/dev/null
[ $? -eq 1 ] || exit 2
witness=$(ls witnesses/*.witness | head -n 1)
crashcut replay "$witness" >/dev/null
[ $? -eq 1 ] || exit 2
crashcut replay "$witness" --output-directory image
[ $? -eq 1 ]
