package load

import (
	"os"
	"strconv"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
)

// encodeScript returns the blob from which a worker records the trace at tracePath again.
func encodeScript(tracePath string) ([]byte, error) {
	recorded, err := trace.ReadExecution(tracePath, 0)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "crashcut-script-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	source, disks, err := input.ExtractWorkload(recorded, directory)
	return recording.Script{Main: recorded.Workload.Main, Files: recorded.Workload.Files, Seed: source.Seed, Disks: disks}.Encode(), err
}

// extractScript writes the script of the trace at tracePath to directory, and returns the flags that record it again.
func extractScript(tracePath, directory string) (scriptPath string, flags []string, err error) {
	recorded, err := trace.ReadExecution(tracePath, 0)
	if err != nil {
		return "", nil, err
	}
	source, disks, err := input.ExtractWorkload(recorded, directory)
	return source.Path, []string{"--seed", strconv.FormatUint(source.Seed, 10), "--sector-size", strconv.Itoa(disks.SectorSize)}, err
}
