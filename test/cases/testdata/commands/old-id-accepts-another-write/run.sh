#!/bin/bash
# The bug: An acceptance file of 0f8e7ff accepts another write's missing fsync (status 0).
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
# risks.txt and baseline.json are the output of 0f8e7ff for accepted/save.star.
crashcut check -q regression/save.star >/dev/null; [ $? = 1 ] || exit 2
crashcut check -q regression/save.star --accepted-risks risks.txt --baseline baseline.json
case $? in 0) echo "BUG: the entry for the preview accepts the loss of the state"; exit 1;; 1) exit 0;; *) exit 2;; esac
