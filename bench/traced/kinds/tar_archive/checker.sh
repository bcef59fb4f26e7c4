# Requires all originals, or else an archive that has all of them.
(cd "$1/run" && sha256sum --status -c files.sha256 2>/dev/null) && exit 0
tar --no-same-owner -xf "$1/run/archive/daily.tar" 2>/dev/null || { echo "cannot extract daily.tar"; exit 2; }
sha256sum --status -c "$1/run/files.sha256" 2>/dev/null || { echo "an extracted file is missing or damaged"; exit 4; }
