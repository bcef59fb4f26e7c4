package input

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// metadataServerPrefix starts the names of the target's metadata servers.
const metadataServerPrefix = "metadata"

// ExtractWorkload writes the scripts that a trace was recorded from to a new directory, and returns
// what records them again with the same schedule and disks.
func ExtractWorkload(recorded *trace.Trace, directory string) (Source, Disks, error) {
	workload := recorded.Workload
	if _, exists := workload.Files[workload.Main]; !exists {
		return Source{}, Disks{}, errors.New("the trace was not recorded from a workload script; record the program again and run 'crashcut check'")
	}
	for name, content := range workload.Files {
		if !filepath.IsLocal(name) {
			return Source{}, Disks{}, fmt.Errorf("the script name %q is outside the workload's directory", name)
		}
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			return Source{}, Disks{}, err
		}
	}
	disks := Disks{ExecutionLimit: workload.ExecutionLimit}
	for _, server := range recorded.Servers {
		if disks.SectorSize = server.SectorSize; strings.HasPrefix(server.Name, metadataServerPrefix) {
			disks.MetadataModel = server.Model
		} else {
			disks.StorageModel = server.Model
		}
	}
	return Source{Path: filepath.Join(directory, workload.Main), Seed: workload.Seed}, disks, nil
}
