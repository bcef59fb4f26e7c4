#!/usr/bin/env bash
# Lists the statements of stripefs and the checkpoint library that the quick suite does not reach, and prints their share.
# A block that only handles the error of a call counts as an I/O error path. Run it in the repository's root.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
go build -o "$directory/" ./cmd/crashcut
go build -cover -coverpkg ./cmd/stripefs,./stripefs,./checkpoint -o "$directory/" ./cmd/stripefs
GOCOVERDIR=$directory "$directory/crashcut" check --suite quick --quiet >&2
go tool covdata textfmt -i "$directory" -o "$directory/profile"
sed "1d; s|^$(go list -m)/||; /^cmd/d" "$directory/profile" | awk -F '[:, ]' '
	!($1 in loaded) { loaded[$1]; for (number = 1; (getline line <$1) > 0; number++) source[$1, number] = line }
	{ start = source[$1, int($2)] }
	$5 == 0 && start ~ /if .*([eE]rr|\(err\)) != nil \{$/ && substr(start, substr($2, index($2, ".") + 1)) ~ /^ ?\{$/ { errorPaths += $4; next }
	{ total += $4 }
	$5 == 0 { missed += $4; sub(/^\t+/, "", start); print $1 ":" int($2) ": " $4 ": " start }
	END { printf "%d of %d statements (%.1f%%) are not reached, besides %d on error paths\n", missed, total, 100 * missed / total, errorPaths }'
