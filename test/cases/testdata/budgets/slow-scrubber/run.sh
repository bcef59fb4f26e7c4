#!/bin/bash
# A correct build whose storage servers sync one chunk in every 600 ticks of a timer must pass a correct workload of 100 files.
# requires: go
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
sed 's|^\treturn func(message \[\]byte) (\[\]byte, error) {|\tif server >= MetadataServerCount {\n\t\tstartScrubber(local, host)\n\t}\n&|' \
	"$SOURCE_DIRECTORY/stripefs/remote.go" >remote.go
cat >>remote.go <<'END'

func startScrubber(local disk.Disk, host wire.Host) {
	tickCount := 0
	var runTick func() error
	runTick = func() error {
		defer host.StartTimer(1e9, runTick)
		if tickCount++; tickCount%600 != 0 {
			return nil
		}
		names, err := local.List(chunksPath)
		if err != nil || len(names) == 0 {
			return err
		}
		return local.Fsync(chunksPath + "/" + names[tickCount/600%len(names)])
	}
	host.StartTimer(1e9, runTick)
}
END
echo "{\"Replace\": {\"$SOURCE_DIRECTORY/stripefs/remote.go\": \"$work_directory/remote.go\"}}" >overlay.json
CGO_ENABLED=0 go build -C "$SOURCE_DIRECTORY" -trimpath -buildvcs=false -overlay "$work_directory/overlay.json" -o "$work_directory/target" ./cmd/stripefs || exit 2
# check_files FILES_PER_RANK
check_files() {
	cat >files.star <<END
ranks = 4
def run(io, rank):
    for step in range($1):
        file = io.create("/f%d.%d" % (rank, step), stripe_size=4096)
        io.write(file, 0, "x" * 40960)
        io.fsync(file)
        io.close(file)
END
	timeout 100 crashcut check --quiet --parallelism 2 --target ./target files.star 2>&1 | grep -E '^[A-Z]+ |Unexplorable'
	return "${PIPESTATUS[0]}"
}
check_files 5 || exit 2 # Control.
check_files 25 || { echo "BUG: a correct build and workload do not pass"; exit 1; }
