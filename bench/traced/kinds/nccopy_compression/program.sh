set -eu
for path in daily/*.nc; do
	nccopy -k nc7 -d 1 -s "$path" "$path.tmp"
	[ "$HAS_BUG" = 1 ] || sync "$path.tmp"
	mv "$path.tmp" "$path"
	sync "$path" daily
	echo "saved $path"
done
