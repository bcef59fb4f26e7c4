package sandbox

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// MeasureProcessTree returns the anonymous memory of a process and its descendants. It omits shared memory, which each
// of them would count again.
func MeasureProcessTree(processID int) int64 {
	name := strconv.Itoa(processID)
	usedBytes := getMemoryBytes(name, []string{"RssAnon"})
	paths, _ := filepath.Glob("/proc/" + name + "/task/*/children") // The pattern is valid.
	for _, path := range paths {
		children, _ := os.ReadFile(path) // The thread may have exited.
		for child := range strings.FieldsSeq(string(children)) {
			if childID, err := strconv.Atoi(child); err == nil {
				usedBytes += MeasureProcessTree(childID)
			}
		}
	}
	return usedBytes
}
