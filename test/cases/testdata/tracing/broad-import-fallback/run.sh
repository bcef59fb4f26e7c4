#!/bin/bash
# A checker whose optional import has a fallback under "except Exception" must get its finding.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && touch data/file
cat >check.py <<'END'
#!/usr/bin/env python3
import sys
try:
    import absent_logger
except ImportError:
    absent_logger = None
is_saved, text = "saved" in open(sys.argv[2]).read(), open(sys.argv[1] + "/disk/file").read()
try:
    from absent_module import parse_step
except Exception:
    parse_step = str.strip
sys.exit(is_saved and parse_step(text) != "1")
END
for mode in server stripefs; do
	: >data/file
	crashcut trace --$mode disk=data --checker check.py --output job.trace -- sh -c 'echo 1 >data/file; echo saved' || exit 2
	crashcut check --quiet job.trace
	[ $? = 1 ] || exit 1
done
