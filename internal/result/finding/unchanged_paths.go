package finding

import (
	"maps"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
)

// statusLengthLimit is the length up to which the data of a write can be a status that a check compares with a literal.
const statusLengthLimit = 4096

// pathUse is what a script does with the regular files that have one path at some time.
type pathUse struct {
	// isChanged is whether run creates, replaces, writes, renames or removes one of them.
	isChanged bool
	fileIDs   map[uint64]bool
	// statuses holds the short writes of run to them, under any of their names.
	statuses []string
}

// collectPathUses returns the use of each path that a regular file has in t, also through the rename of an ancestor.
func collectPathUses(t *trace.Trace) map[string]*pathUse {
	uses, fileIDs, statuses := map[string]*pathUse{}, map[string]uint64{}, map[uint64][]string{}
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
			if isInRun && len(call.Data) <= statusLengthLimit {
				statuses[call.FileID] = append(statuses[call.FileID], string(call.Data))
			} else if isInRun {
				statuses[call.FileID] = append(statuses[call.FileID], "")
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
	for _, use := range uses {
		for _, fileID := range slices.Sorted(maps.Keys(use.fileIDs)) {
			use.statuses = append(use.statuses, statuses[fileID]...)
		}
		use.isChanged = use.isChanged || len(use.statuses) > 0
	}
	return uses
}

// listUnchangedPaths returns the paths of both traces that the check or restart of current may look for, and that miss a
// change of the run of earlier: the run of current leaves them alone, or no longer writes a literal of those functions to them.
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
		if actual == nil || !expected.isChanged {
			continue
		}
		lacksStatus := !slices.Equal(expected.statuses, actual.statuses) &&
			matcher.canDistinguish(strings.Join(expected.statuses, ""), []string{strings.Join(actual.statuses, "")}, strings.Contains)
		if (!actual.isChanged || lacksStatus) && matcher.canLookFor(filePath, newNames) {
			unchanged = append(unchanged, filePath)
		}
	}
	return unchanged
}
