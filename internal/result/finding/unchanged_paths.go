package finding

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// pathUse is what a script does with the regular files that have one path at some time.
type pathUse struct {
	// isChanged is whether run creates, replaces, writes, renames or removes one of them.
	isChanged bool
	fileIDs   map[uint64]bool
	// finalID is the file that has the path at the end, or 0.
	finalID uint64
	// writes holds the data that run writes to them, under any of their names. A truncate has no data.
	writes [][]byte
}

// collectPathUses returns the use of each path that a regular file has in t, also through the rename of an ancestor.
func collectPathUses(t *trace.Trace) map[string]*pathUse {
	uses, fileIDs, writes := map[string]*pathUse{}, map[string]uint64{}, map[uint64][][]byte{}
	for _, call := range t.Calls {
		isInRun := call.Begin != trace.None
		addUse := func(filePath string, fileID uint64) {
			if uses[filePath] == nil {
				uses[filePath] = &pathUse{fileIDs: map[uint64]bool{}}
			}
			uses[filePath].fileIDs[fileID], uses[filePath].isChanged = true, uses[filePath].isChanged || isInRun
		}
		switch source, target := path.Clean(call.Path), path.Clean(call.NewPath); call.Name {
		case "create":
			fileIDs[source] = call.FileID
			addUse(source, call.FileID)
		case "write", "truncate":
			if isInRun {
				writes[call.FileID] = append(writes[call.FileID], call.Data)
			}
		case "unlink", "rename":
			moved := []string{source}
			if _, isFile := fileIDs[source]; !isFile {
				moved = slices.DeleteFunc(slices.Collect(maps.Keys(fileIDs)), func(file string) bool { return !strings.HasPrefix(file, source+"/") })
			}
			for _, file := range moved {
				fileID, newPath := fileIDs[file], target+strings.TrimPrefix(file, source)
				addUse(file, fileID)
				if delete(fileIDs, file); call.Name == "rename" {
					fileIDs[newPath] = fileID
					addUse(newPath, fileID)
				}
			}
		}
	}
	for filePath, use := range uses {
		for _, fileID := range slices.Sorted(maps.Keys(use.fileIDs)) {
			use.writes = append(use.writes, writes[fileID]...)
		}
		use.isChanged, use.finalID = use.isChanged || len(use.writes) > 0, fileIDs[filePath]
	}
	return uses
}

// listUnchangedPaths returns the paths of both traces that the check or restart of current may look for, and that miss a
// change of the run of earlier: the run of current leaves them alone, ends with other bytes in them, or no longer writes a literal
// of those functions to them.
func listUnchangedPaths(earlier, current *trace.Trace) (unchanged []string) {
	matcher, earlierUses, currentUses := newNameMatcher(current.Workload), collectPathUses(earlier), collectPathUses(current)
	var newNames []string
	for filePath := range currentUses {
		if earlierUses[filePath] == nil {
			newNames = append(newNames, path.Base(filePath))
		}
	}
	for filePath, expected := range earlierUses {
		actual := currentUses[filePath]
		if actual == nil || !expected.isChanged || !matcher.canLookFor(filePath, newNames) {
			continue
		}
		if actual.isChanged && slices.EqualFunc(sortWrites(expected.writes), sortWrites(actual.writes), bytes.Equal) {
			continue // The order of racing ranks can decide the final bytes.
		}
		endsDifferently := expected.finalID != 0 && actual.finalID != 0 &&
			!buildFileContent(earlier, expected.finalID).isEqual(buildFileContent(current, actual.finalID))
		if !actual.isChanged || endsDifferently ||
			matcher.canDistinguish(string(bytes.Join(expected.writes, nil)), []string{string(bytes.Join(actual.writes, nil))}, strings.Contains) {
			unchanged = append(unchanged, filePath)
		}
	}
	return unchanged
}

func sortWrites(writes [][]byte) [][]byte {
	return slices.SortedFunc(slices.Values(writes), bytes.Compare)
}
