package finding

import (
	"path"

	"lakemoor.example/crashcut/internal/model/trace"
)

// ListChangedPatterns returns the sorted patterns of the final paths of the files that t changes and does not remove.
// The paths have the form of report.Finding.Files.
func ListChangedPatterns(t *trace.Trace) (patterns []string) {
	// finalPaths has "" for a path that a later call removes.
	finalPaths := map[string]string{"/": "/", ".": ""}
	var getFinalPath func(string) string
	getFinalPath = func(filePath string) string {
		if final, isKnown := finalPaths[filePath]; isKnown {
			return final
		} else if parent := getFinalPath(path.Dir(filePath)); parent != "" {
			return path.Join(parent, path.Base(filePath))
		}
		return ""
	}
	for index := len(t.Events) - 1; index >= 0; index-- {
		call := findChangingCall(t, &t.Events[index])
		switch call.Name {
		case "":
			continue
		case "unlink", "rmdir":
			finalPaths[call.Path] = ""
		case "rename", "link":
			finalPaths[call.Path] = getFinalPath(call.NewPath)
		}
		patterns = append(patterns, getFinalPath(call.Path))
	}
	patterns = sortDistinct(patterns)
	for index, filePath := range patterns {
		patterns[index] = GetPathPattern(filePath)
	}
	return sortDistinct(patterns)
}

// findChangingCall returns the name and the paths of the program's change that begins with event, or else no name.
func findChangingCall(t *trace.Trace, event *trace.Event) trace.Call {
	if event.Op == trace.CallBegin {
		if call := &t.Calls[event.Call]; call.Parent == trace.None && GetSyncName(call) != "" {
			return *call
		}
	}
	if len(t.Calls) > 0 || !event.Op.IsDiskCall() || event.Op.IsSync() {
		return trace.Call{}
	}
	root := "/"
	if t.Workload.Main != "" { // A script sees each disk as a directory.
		root += t.Processes[event.Process]
	}
	return trace.Call{Name: event.Op.String(), Path: path.Join(root, event.Path), NewPath: path.Join(root, event.NewPath)}
}
