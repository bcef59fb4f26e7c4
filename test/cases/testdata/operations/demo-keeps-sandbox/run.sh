#!/bin/bash
# The demo must not disable the sandbox by itself. The mock of crashcut refuses as on a machine without user namespaces.
directory=$(mktemp -d) || exit 2
trap 'rm -rf "$directory"' EXIT
printf '#!/bin/sh\necho "$@" >>%s/calls\necho "pass --disable-sandbox"\nexit 2\n' "$directory" >"$directory/crashcut"
chmod +x "$directory/crashcut"
DISABLE_SANDBOX= "$SOURCE_DIRECTORY/examples/demo.sh" "$directory"
[ -s "$directory/calls" ] || exit 2
! grep -e --disable-sandbox "$directory/calls"
