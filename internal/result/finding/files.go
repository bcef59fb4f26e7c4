package finding

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// checkDamage is the damage of a failure of a script's check. Its File is the path that the check read last.
const checkDamage = "check failed"

// IsFileCertain reports whether failure.File is known to matter to the failure.
func IsFileCertain(failure task.Failure) bool {
	return failure.Damage != checkDamage || strings.Contains(failure.Message, failure.File+": ")
}

// messageSubject matches the path with which the message of a fail call or of a failed io call begins.
var messageSubject = regexp.MustCompile(`^[^:]*:\d+: \w+:? (/[^\s:,]*)`)

// SelectFiles returns the sorted paths that failures damage, whose causes are those of examples. dependencies are
// further nodes that the failures depend on.
//
// If a failure does not name its file, the result has those of which the witnesses lack a change that matters. The file that
// the check read last counts only if it is one of them, or if a call of a cause has left it incomplete.
func SelectFiles(g *persistence.Graph, examples []Example, failures []task.Failure, dependencies []persistence.Node) []string {
	uncertain := slices.DeleteFunc(slices.Clone(failures), hasFile)
	if len(uncertain) == 0 {
		return listFailureFiles(failures)
	}
	if len(examples) == 1 && examples[0].Witness == nil { // The explicit engine has a cause for each call, and no dependencies.
		examples, dependencies = []Example{{Witness: buildSmallestWitness(g, examples[0].Cause), Cause: examples[0].Cause}}, nil
	}
	d := newDamage(g, failures, dependencies)
	for _, example := range examples {
		d.addExample(example)
	}
	for _, failure := range uncertain {
		if hasPathOrAncestor(d.isChanged, failure.File) || len(d.isChanged) == 0 {
			d.files = append(d.files, failure.File)
		}
	}
	return sortDistinct(d.files)
}

func hasFile(failure task.Failure) bool {
	return IsFileCertain(failure) && (failure.File != "" || failure.Layer != task.Application)
}

// listNamedFiles returns the files that failures name, as their File or as the subject of their message.
func listNamedFiles(t *trace.Trace, failures []task.Failure) (files []string) {
	isKnownPath := map[string]bool{}
	for index := range t.Calls {
		isKnownPath[t.Calls[index].Path], isKnownPath[t.Calls[index].NewPath] = true, true
	}
	for _, failure := range failures {
		if hasFile(failure) || strings.Contains(failure.Message, "fail: "+failure.File+" ") {
			files = append(files, failure.File)
		}
		if subject := messageSubject.FindStringSubmatch(failure.Message); !hasFile(failure) && subject != nil && isKnownPath[subject[1]] {
			files = append(files, subject[1])
		}
	}
	return files
}

// isIntact reports whether the client call of node removes nothing, and witness has all changes to its file up to that call.
func isIntact(g *persistence.Graph, witness persistence.Set, node persistence.Node) bool {
	callIndex := g.Trace.Events[g.GetEvent(node)].Call
	if callIndex == trace.None {
		return false
	}
	last := &g.Trace.Calls[callIndex]
	if !last.Created && last.Name != "write" && last.Name != "rename" {
		return false
	}
	for other := range g.NewPersistSet().GetNodes() {
		index := g.Trace.Events[g.GetEvent(other)].Call
		if index != trace.None && g.Trace.Calls[index].FileID == last.FileID && g.Trace.Calls[index].Begin <= last.Begin && !witness.Contains(other) {
			return false
		}
	}
	return true
}

func hasPathOrAncestor(paths map[string]bool, filePath string) bool {
	parent := path.Dir(filePath)
	return parent != filePath && (paths[filePath] || hasPathOrAncestor(paths, parent))
}

// groupEventsBySites returns one event for each client call with a source line that has a micro-operation among nodes.
func groupEventsBySites(g *persistence.Graph, nodes []persistence.Node) map[Sites][]int32 {
	events, isVisited := map[Sites][]int32{}, map[*trace.Call]bool{nil: true}
	for _, node := range nodes {
		if call := GetCall(g, task.Application, node); g.IsPersist(node) && !isVisited[call] && hasSourceLine(g.Trace, call) {
			sites := GetSites(g, task.Application, node)
			isVisited[call], events[sites] = true, append(events[sites], g.GetEvent(node))
		}
	}
	return events
}

// rename is a change of a path, as the application sees it.
type rename struct {
	event            int32
	oldPath, newPath string
}

type renameList []rename

// getRenamedPath returns the name that call gives its file, or "". The NewPath of a declaration is not a path.
func getRenamedPath(call *trace.Call) string {
	if path.IsAbs(call.NewPath) != path.IsAbs(call.Path) {
		return ""
	}
	return call.NewPath
}

func listRenames(t *trace.Trace) (renames renameList) {
	for index := range t.Calls {
		if call := &t.Calls[index]; getRenamedPath(call) != "" && call.Begin != trace.None {
			renames = append(renames, rename{call.Begin, call.Path, call.NewPath})
		}
	}
	for index := 0; len(t.Calls) == 0 && index < len(t.Events); index++ {
		if event := &t.Events[index]; event.NewPath != "" {
			renames = append(renames, rename{int32(index), event.Path, event.NewPath})
		}
	}
	return renames
}

// listNames returns the path that event acts on and each path that the file has later, and the events that rename it.
func (r renameList) listNames(t *trace.Trace, event int32) (names []string, events []int32) {
	s := resolveEvent(t, task.Application, event, false, "")
	if s.call != nil {
		event = s.call.Begin
	}
	return r.listLaterNames(s.Path, event)
}

// getFinalName returns the last of the names from listLaterNames.
func (r renameList) getFinalName(filePath string, event int32) string {
	names, _ := r.listLaterNames(filePath, event)
	return names[len(names)-1]
}

// listLaterNames is listNames for the file that has filePath at event.
func (r renameList) listLaterNames(filePath string, event int32) (names []string, events []int32) {
	names = []string{filePath}
	start, _ := slices.BinarySearchFunc(r, event, func(entry rename, event int32) int { return cmp.Compare(entry.event, event) })
	for _, entry := range r[start:] {
		if rest, hasPrefix := strings.CutPrefix(names[len(names)-1], entry.oldPath); hasPrefix && (rest == "" || rest[0] == '/') {
			names, events = append(names, entry.newPath+rest), append(events, entry.event)
		}
	}
	return names, events
}
