package input

import (
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
)

// metadataServerPrefix starts the names of the target's metadata servers.
const metadataServerPrefix = "metadata"

// ExtractWorkload writes the scripts that a trace was recorded from to a new directory, and returns
// what records them again with the same schedule and disks.
func ExtractWorkload(recorded *trace.Trace, directory string) (Source, recording.Disks, error) {
	workload := recorded.Workload
	if err := recording.WriteFiles(directory, workload.Files); err != nil {
		return Source{}, recording.Disks{}, err
	}
	disks := recording.Disks{ExecutionLimit: workload.ExecutionLimit}
	for _, server := range recorded.Servers {
		if disks.SectorSize = server.SectorSize; strings.HasPrefix(server.Name, metadataServerPrefix) {
			disks.MetadataModel = server.Model
		} else {
			disks.StorageModel = server.Model
		}
	}
	return Source{Path: filepath.Join(directory, workload.Main), Seed: workload.Seed}, disks, nil
}
