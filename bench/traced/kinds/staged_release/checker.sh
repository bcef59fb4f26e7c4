# Requires that a release is complete, and that a reported one exists.
if cd "$1/run/releases/v1" 2>/dev/null; then
	sha256sum --status -c ../../files.sha256 2>/dev/null || { echo "a released file is missing or damaged"; exit 4; }
elif grep -q saved "$2"; then
	echo "the reported release is missing"
	exit 3
fi
