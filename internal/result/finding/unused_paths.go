package finding

import (
	"maps"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// ListUnusedPaths returns the paths through which the check of current can miss found, a finding of earlier, because it
// skips a file that the script no longer produces.
func ListUnusedPaths(found report.Finding, earlier, current *trace.Trace) []string {
	vanished, unchanged := listVanishedPaths(earlier, current), listUnchangedPaths(earlier, current)
	unchanged = slices.DeleteFunc(unchanged, func(file string) bool { return slices.Contains(found.Files, file) })
	// If all damaged files have vanished, the damage is gone unless a new path has replaced one of them.
	if !slices.ContainsFunc(found.Files, func(file string) bool { return !slices.Contains(vanished, file) }) {
		vanished = slices.DeleteFunc(vanished, func(file string) bool { return slices.Contains(found.Files, file) })
	}
	return sortDistinct(slices.Concat(listReplacedFiles(found.Files, earlier, current), vanished, unchanged))
}

// listReplacedFiles returns those of files that the run of earlier changes, and that of current does not.
// It returns none unless current changes a new path instead.
func listReplacedFiles(files []string, earlier, current *trace.Trace) []string {
	isChanged := func(t *trace.Trace, file string) bool {
		return slices.ContainsFunc(t.Calls, func(call trace.Call) bool {
			isRenamedAbove := call.NewPath != "" && strings.HasPrefix(file+"/", call.NewPath+"/")
			return call.Begin != trace.None && HasEffect(&call) && (call.Path == file || isRenamedAbove)
		})
	}
	isEarlierPath := map[string]bool{"": true}
	for _, call := range earlier.Calls {
		isEarlierPath[call.Path], isEarlierPath[call.NewPath] = true, true
	}
	if !slices.ContainsFunc(current.Calls, func(call trace.Call) bool {
		return HasEffect(&call) && (!isEarlierPath[call.Path] || !isEarlierPath[call.NewPath])
	}) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(files), func(file string) bool { return !isChanged(earlier, file) || isChanged(current, file) })
}

// collectCreatedPaths returns the set of the paths that exist at some time in t, also through the rename of an ancestor,
// the subset that run creates, and the subset that only setup creates and that no longer exists at the end.
func collectCreatedPaths(t *trace.Trace) (isCreated, isCreatedByRun, isRemoved map[string]bool) {
	isCreated, isCreatedByRun, isRemoved = map[string]bool{"/": true}, map[string]bool{}, map[string]bool{}
	children, isInRun := map[string]map[string]bool{}, false
	addPath := func(created string) {
		directory := path.Dir(created)
		if children[directory] == nil {
			children[directory] = map[string]bool{}
		}
		isCreated[created], children[directory][path.Base(created)] = true, true
		isCreatedByRun[created] = isCreatedByRun[created] || isInRun
	}
	var movePath func(source, target string)
	movePath = func(source, target string) {
		delete(children[path.Dir(source)], path.Base(source))
		addPath(target)
		for _, name := range slices.Collect(maps.Keys(children[source])) {
			movePath(path.Join(source, name), path.Join(target, name))
		}
	}
	for _, call := range t.Calls {
		isInRun = call.Begin != trace.None
		switch source, target := path.Clean(call.Path), path.Clean(call.NewPath); call.Name {
		case "create", "mkdir":
			addPath(source)
		case "unlink", "rmdir":
			delete(children[path.Dir(source)], path.Base(source))
		case "rename":
			if !strings.HasPrefix(target+"/", source+"/") {
				movePath(source, target)
			}
		}
	}
	for created := range isCreated {
		isRemoved[created] = created != "/" && !isCreatedByRun[created] && !children[path.Dir(created)][path.Base(created)]
	}
	return isCreated, isCreatedByRun, isRemoved
}

// listVanishedPaths returns the paths that earlier creates, that current never creates, and that its check or restart may look for.
// If the run of earlier creates a path, the setup of current counts only if the path remains to the end.
func listVanishedPaths(earlier, current *trace.Trace) (vanished []string) {
	matcher := newNameMatcher(current.Workload)
	isEarlier, isOfEarlierRun, _ := collectCreatedPaths(earlier)
	isCurrent, _, isRemoved := collectCreatedPaths(current)
	maps.DeleteFunc(isCurrent, func(created string, _ bool) bool { return isOfEarlierRun[created] && isRemoved[created] })
	isNewName := map[string]bool{}
	for created := range isCurrent {
		if !isEarlier[created] {
			isNewName[path.Base(created)] = true
		}
	}
	newNames := slices.Collect(maps.Keys(isNewName))
	for created := range isEarlier {
		hasRenamedAncestor := !isCurrent[path.Dir(created)] && isNewName[path.Base(created)]
		if !isCurrent[created] && !hasRenamedAncestor && matcher.canLookFor(created, newNames) {
			vanished = append(vanished, created)
		}
	}
	return vanished
}
