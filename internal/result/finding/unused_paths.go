package finding

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// ListUnusedPaths returns the paths through which the check of current can miss found, a finding of earlier, because it
// skips a file that the script no longer produces.
func ListUnusedPaths(found report.Finding, earlier, current *trace.Trace) []string {
	vanished := listVanishedPaths(earlier, current)
	// If all damaged files have vanished, the damage is gone unless a new path has replaced one of them.
	if !slices.ContainsFunc(found.Files, func(file string) bool { return !slices.Contains(vanished, file) }) {
		vanished = slices.DeleteFunc(vanished, func(file string) bool { return slices.Contains(found.Files, file) })
	}
	return sortDistinct(slices.Concat(listReplacedFiles(found.Files, earlier, current), vanished))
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

// The results of these methods of io can have the names of files.
var listingMethod, readingMethod = regexp.MustCompile(`\b(?:list_dir|for_each_name)\b`), regexp.MustCompile(`\bread(?:_file)?\b`)

// listVanishedPaths returns the paths that earlier creates, that current never creates, and that its check or restart may look for.
// If the run of earlier creates a path, the setup of current counts only if the path remains to the end.
//
// Those functions can take a name from a listing or from a file, and then follow the script to its new name. Otherwise
// they build it from their literals and from numbers, or they compare a part of a listed name with a literal.
func listVanishedPaths(earlier, current *trace.Trace) (vanished []string) {
	script := sourcetext.ParseWorkload(current.Workload)
	matcher := newNameMatcher(script.ListReachableStrings("check", "restart"))
	code := script.FormatUndocumentedCode("check", "restart")
	listsNames := listingMethod.MatchString(code)
	readsNames := listsNames || readingMethod.MatchString(code)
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
		directory, name := path.Dir(created), path.Base(created)
		if isCurrent[created] || !isCurrent[directory] && isNewName[name] { // In the second case, only an ancestor has another name.
			continue
		}
		isReachable := readsNames || !slices.ContainsFunc(strings.Split(directory, "/"), func(part string) bool { return !matcher.canBuild(part) })
		if isReachable && (matcher.canBuild(name) || listsNames && matcher.canDistinguish(name, newNames)) {
			vanished = append(vanished, created)
		}
	}
	return vanished
}

// fragmentSeparator matches a slash, a number, or a field of the operator % or of the method format.
var fragmentSeparator = regexp.MustCompile(`/|\d+|%(?:\(\w*\))?[a-zA-Z]|\{[^{}]*\}`)

// nameMatcher has the sorted fragments of some string literals.
type nameMatcher struct{ fragments []string }

func newNameMatcher(literals []string) nameMatcher {
	var fragments []string
	for _, literal := range literals {
		fragments = append(fragments, fragmentSeparator.Split(literal, -1)...)
	}
	return nameMatcher{slices.DeleteFunc(sortDistinct(fragments), func(fragment string) bool { return fragment == "" })}
}

// canBuild reports whether name is a concatenation of fragments and digits.
func (m nameMatcher) canBuild(name string) bool {
	isReached := make([]bool, len(name)+1)
	isReached[0] = true
	for start := range len(name) {
		if !isReached[start] {
			continue
		}
		isReached[start+1] = isReached[start+1] || '0' <= name[start] && name[start] <= '9'
		for _, fragment := range m.fragments {
			if strings.HasPrefix(name[start:], fragment) {
				isReached[start+len(fragment)] = true
			}
		}
	}
	return isReached[len(name)]
}

// canDistinguish reports whether a fragment is a prefix, a suffix or a part of name, and is not that of any of others.
func (m nameMatcher) canDistinguish(name string, others []string) bool {
	for _, fragment := range m.fragments {
		for _, hasFragment := range []func(string, string) bool{strings.HasPrefix, strings.HasSuffix, strings.Contains} {
			if hasFragment(name, fragment) && !slices.ContainsFunc(others, func(other string) bool { return hasFragment(other, fragment) }) {
				return true
			}
		}
	}
	return false
}
