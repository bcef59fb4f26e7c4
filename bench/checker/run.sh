#!/bin/bash
# Usage: run.sh [CHECK_FLAG...]
# Prints the images per core-second of the h5py checker. It needs crashcut, stripefs and a python3 with h5py on PATH.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
DISKS=--server "$(dirname "$0")/../../examples/science/record.sh" hdf5 resize-200 "$directory/resize.trace" 2>/dev/null
TIMEFORMAT='%R %U %S'
{ time crashcut check --json "$@" "$directory/resize.trace" >"$directory/report" 2>/dev/null || true; } 2>"$directory/time"
python3 - "$directory" <<'PYTHON'
import json
import sys
from pathlib import Path

report = json.loads(Path(sys.argv[1], "report").read_text())
wall, user, system = map(float, Path(sys.argv[1], "time").read_text().split())
image_count = report["statistics"]["replay_count"]
unexplorable = int(report["states"]["unexplorable"]) / int(report["states"]["total"])
print(f"{image_count} images, {wall:.1f} s, {user + system:.1f} core-seconds, {unexplorable:.0%} unexplorable: "
      f"{image_count / (user + system):.1f} images per core-second")
PYTHON
