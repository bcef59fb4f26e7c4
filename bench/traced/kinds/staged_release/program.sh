set -eu
copy_files() {
	for path; do
		cp "$path" releases/staging/
		[ "$HAS_BUG" = 1 ] || sync "releases/staging/${path##*/}"
	done
}
mkdir releases/staging
copy_files daily/*[13579].nc &
copy_files daily/*[02468].nc &
wait
sync releases/staging
mv releases/staging releases/v1
sync releases
echo "saved v1"
