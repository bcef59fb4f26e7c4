# Requires each original, or else its compressed file.
for checksum_path in "$1"/run/*.sha256; do
	path=${checksum_path%.sha256}.csv
	[ -e "$path" ] || path=$path.gz
	[ "$(gzip -dcf "$path" 2>/dev/null | sha256sum)" = "$(cat "$checksum_path")" ] || { echo "a table is missing or damaged"; exit 4; }
done
