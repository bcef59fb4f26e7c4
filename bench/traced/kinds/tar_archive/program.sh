set -eu
tar -cf archive/daily.tar.partial daily
tar -df archive/daily.tar.partial
[ "$HAS_BUG" = 1 ] || sync archive/daily.tar.partial
mv archive/daily.tar.partial archive/daily.tar
sync archive
rm -r daily
