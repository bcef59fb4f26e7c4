# Requires that each daily file, compressed or not, has its original content.
for checksum_path in "$1"/run/daily/*.sha256; do
	nccopy -k classic "${checksum_path%.sha256}" canonical.nc 2>/dev/null || { echo "cannot read a daily file"; exit 2; }
	[ "$(sha256sum <canonical.nc)" = "$(cat "$checksum_path")" ] || { echo "a daily file has wrong values"; exit 4; }
done
