package oracle

import (
	"maps"
	"strings"

	"lakemoor.example/crashcut/sdk/check"
	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// isTracedProgram reports whether loaded is the checker of a traced program. Only such a trace has calls of a setup
// that is not the script's.
func (h *history) isTracedProgram(loaded *script.Script) bool {
	return loaded.GetFunction("run") == nil && loaded.GetFunction("setup") == nil && len(h.trace.Calls) > 0 && h.trace.Calls[0].Begin == trace.None
}

// buildTracedPhases returns the check of a program that was traced onto stripefs. Its first call makes its directory.
func (h *history) buildTracedPhases(loaded *script.Script) []task.Phase {
	directoryName := strings.TrimPrefix(h.trace.Calls[0].Path, "/")
	return check.NewTracedPhases(loaded, trace.Indexed{Trace: h.trace, Order: h.order, Patterns: h.patterns}, fileSystem{h}, []string{directoryName}, h.buildSnapshot)
}

// buildSnapshot applies the calls of the setup, and the others if isFinal. The calls of a traced program do not overlap.
func (h *history) buildSnapshot(isFinal bool) (_ map[string][]byte, linkPaths []string) {
	identities, contents := map[string]uint64{}, map[uint64][]byte{}
	for _, call := range h.trace.Calls {
		if !isFinal && call.Begin != trace.None {
			break
		}
		switch content := contents[call.FileID]; call.Name {
		case "mkdir":
			identities[call.Path] = call.FileID
		case "create":
			identities[call.Path], contents[call.FileID] = call.FileID, []byte{}
		case "unlink", "rmdir":
			delete(identities, call.Path)
		case "rename":
			moved := map[string]uint64{}
			for filePath, identity := range identities {
				if strings.HasPrefix(filePath+"/", call.Path+"/") {
					moved[call.NewPath+filePath[len(call.Path):]] = identity
					delete(identities, filePath)
				}
			}
			maps.Copy(identities, moved)
		case "write", "truncate":
			content = append(content, make([]byte, max(0, int(call.Offset)+len(call.Data)-len(content)))...)
			if copy(content[call.Offset:], call.Data); call.Name == "truncate" {
				content = content[:call.Offset]
			}
			contents[call.FileID] = content
		}
	}
	snapshot := map[string][]byte{}
	for filePath, identity := range identities {
		snapshot[filePath] = contents[identity]
	}
	return snapshot, nil
}
