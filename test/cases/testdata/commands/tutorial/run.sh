#!/usr/bin/env bash
# The commands of docs/tutorial.md find and fix both bugs.
# requires: go make
directory=$(mktemp -d) || exit 2
trap 'rm -rf "$directory"' EXIT
mkdir "$directory/repository" && cd "$directory/repository" || exit 2
tar --create --directory "$SOURCE_DIRECTORY" Makefile go.mod go.sum cmd checkpoint examples internal sdk stripefs | tar --extract || exit 2

output=$(sed -n '/^```sh$/,/^```$/{/^```/!p}' "$SOURCE_DIRECTORY/docs/tutorial.md" | sed "s|/tmp/tutorial|$directory/tutorial|g" | bash 2>&1)
echo "$output"
[ "$(grep -c '^fixed: ' <<<"$output")" = 2 ] &&
	grep -qF '[filesystem] durable data lost if create in writeChunk is lost after fsync returned' <<<"$output" || exit 1
