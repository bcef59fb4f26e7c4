package lazy

import (
	"maps"
	"slices"
	"strconv"
	"sync"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// Overlay is what a restart has changed in a file system, in all states. It is immutable once the restart has returned.
type Overlay struct {
	// IsBypassed holds in the states that the evaluator has abandoned. Their changes are on the disks.
	IsBypassed task.Condition
	// HasCrashed means that RestartOptions.Crash has followed a change.
	HasCrashed bool
	// PathChanges is empty without RestartOptions.Crash. With HasCrashed, it has only the changes after that crash.
	PathChanges []changelog.PathChange
	// entries holds the changed names by the handle of their directory. Each value is a nodeValue, or a choice of them.
	entries map[string]map[string]value
	// versions holds the contents of the changed files by their handle. The conditions partition the states that have the file.
	versions map[string][]fileVersion
	// contents holds the same texts by the handle of their version.
	contents map[string]*text
	// isNewDirectory holds the handles of the directories that the restart has made.
	isNewDirectory map[string]bool
	handleCount    int
	// sourceFiles holds the files that the restart has read.
	sourceFiles map[string]*file
	// increments is that of the evaluator of the restart.
	increments map[condition]increment
}

// fileVersion is one content of a file. Readers take it for a file of its own, so its condition is not part of each sector's.
type fileVersion struct {
	condition condition
	node      fsview.Node
	// selector is that of a flow which includes all states of the version.
	selector condition
}

// nodeValue is an fsview.Node as a case of a choice.
type nodeValue struct {
	opaque
	node fsview.Node
}

func (o *Overlay) newNode(kind disk.Kind) fsview.Node {
	o.handleCount++
	return fsview.Node{Kind: kind, Handle: "restart/" + strconv.Itoa(o.handleCount)}
}

// getContent returns nil unless file is a version that the restart has written. o may be nil.
func (o *Overlay) getContent(file fsview.Node) *text {
	if o == nil {
		return nil
	}
	return o.contents[file.Handle]
}

func (o *Overlay) listVersions(file fsview.Node) []fileVersion {
	if versions := o.versions[file.Handle]; versions != nil {
		return versions
	}
	return []fileVersion{{always, file, always}}
}

func (o *Overlay) newVersion(isSelected, selector condition, content *text) fileVersion {
	node := o.newNode(disk.File)
	o.contents[node.Handle] = content
	return fileVersion{isSelected, node, selector}
}

// forkOnVersion calls body for each version of node, or with node if it has not been written.
func (e *evaluator) forkOnVersion(node fsview.Node, body func(fsview.Node) value) value {
	return e.forkOnVersions(e.call.Overlay.listVersions(node), body)
}

func (e *evaluator) forkOnVersions(versions []fileVersion, body func(fsview.Node) value) value {
	if len(versions) == 1 {
		return body(versions[0].node)
	}
	partition := make([]condition, len(versions))
	for index, version := range versions {
		partition[index] = version.condition
	}
	return e.forkFlow(partition, func(index int) value { return body(versions[index].node) })
}

func (e *evaluator) getFileSize(version fsview.Node) number {
	if content := e.call.Overlay.getContent(version); content != nil {
		return content.length
	}
	return e.openFile(version).size
}

// isWithinFlow reports whether version is known to have no state outside the flow with the given selector.
func (e *evaluator) isWithinFlow(version fileVersion, selector condition) bool {
	return selector == version.selector || e.isImpossible(e.And(version.condition, selector.Not()))
}

// isImpossible reports whether test is known to hold in no state, whatever the flow.
func (e *evaluator) isImpossible(test condition) bool {
	if test == always || test == never {
		return test == never
	}
	e.chargeWork(forkWork)
	return !slices.Contains(e.FilterPossible(nil, []condition{test, test.Not()}, 0), 0)
}

// replaceContent gives file one content in the whole flow.
func (e *evaluator) replaceContent(file fsview.Node, content *text) {
	overlay, selector := e.call.Overlay, e.getSelector()
	var versions []fileVersion
	for _, version := range overlay.listVersions(file) {
		if !e.isWithinFlow(version, selector) {
			version.condition = e.And(version.condition, selector.Not())
			versions = append(versions, version)
		}
	}
	overlay.versions[file.Handle] = append(versions, overlay.newVersion(selector, selector, content))
}

// remainderTestLimit is the number of versions that one write splits off before it stops testing whether anything remains.
const remainderTestLimit = 16

// changeContent applies change to the versions of file in the flow. change receives the condition under which it applies.
//
// A conditional write splits off a version if it is the first, writes an encodedData, or it replaces most of the only version in the flow. Other
// changes are guarded piece by piece: each would double the versions, or make readers repeat the bytes that they share.
//
// earlier holds the versions from before the call of io. Those that the other cases of its data have added are outside the flow.
func (e *evaluator) changeContent(
	file fsview.Node, earlier []fileVersion, changed edit, change func(content *text, isChanged condition) *text,
) {
	overlay, selector, forkDepth := e.call.Overlay, e.getSelector(), e.forkDepth
	versions, writtenLength := slices.Clone(overlay.listVersions(file)), changed.end.maximum-changed.start.maximum
	e.forkOnVersions(earlier, func(node fsview.Node) value {
		index := slices.IndexFunc(earlier, func(version fileVersion) bool { return version.node == node })
		old := versions[index]
		content := e.openContent(old.node)
		changeAlways := sync.OnceValue(func() *text { return change(content, always) })
		if e.restart.log != nil {
			e.logEdit(file, changed, content.length, changeAlways())
		}
		switch {
		case len(versions)-len(earlier) < remainderTestLimit && e.isWithinFlow(old, selector):
			versions[index] = overlay.newVersion(old.condition, selector, changeAlways())
		case changed.isEncoded, writtenLength > 0 && (len(versions) == 1 || content.length.maximum == 0),
			e.forkDepth == forkDepth && 2*writtenLength > content.length.maximum:
			versions = append(versions, overlay.newVersion(e.And(earlier[index].condition, selector), selector, changeAlways()))
			versions[index].condition = e.And(old.condition, selector.Not())
		default:
			versions[index] = overlay.newVersion(old.condition, old.selector, change(content, selector))
		}
		return starlark.None
	})
	overlay.versions[file.Handle] = versions
}

// getEntryValue returns the node that a name in directory has, as a nodeValue or a choice of them.
func (e *evaluator) getEntryValue(directory fsview.Node, name string) value {
	if changed := e.call.Overlay.entries[directory.Handle][name]; changed != nil {
		return changed
	}
	if e.call.Overlay.isNewDirectory[directory.Handle] {
		return nodeValue{}
	}
	var cases []guarded
	for _, current := range e.listQueryCases(e.call.View.QueryName(directory, name)) {
		cases = append(cases, guarded{current.Condition, nodeValue{node: fsview.DecodeNode(current.Value)}})
	}
	return e.mergeCases(cases)
}

// setEntry gives a name in directory to node where isSet holds. The zero node removes the name.
func (e *evaluator) setEntry(isSet condition, directory fsview.Node, name string, node fsview.Node) {
	entries, changed := e.call.Overlay.entries, e.selectValue(isSet, nodeValue{node: node}, e.getEntryValue(directory, name))
	if entries[directory.Handle] == nil {
		entries[directory.Handle] = map[string]value{}
	}
	entries[directory.Handle][name] = changed
}

// listNames returns the sorted names of directory, with the changes of the overlay.
func (e *evaluator) listNames(directory fsview.Node) (names []guarded) {
	overlay := e.call.Overlay
	if overlay == nil || !overlay.isNewDirectory[directory.Handle] {
		names = e.listStoredNames(directory)
	}
	if overlay == nil || overlay.entries[directory.Handle] == nil {
		return names
	}
	exists := map[string]condition{}
	for _, name := range names {
		exists[string(name.value.(starlark.String))] = name.condition
	}
	for _, name := range slices.Sorted(maps.Keys(overlay.entries[directory.Handle])) {
		isStored, isListed := exists[name]
		isSet := always
		for _, current := range listCases(overlay.entries[directory.Handle][name]) {
			if current.value == value(nodeValue{}) {
				isSet = current.condition.Not()
			}
		}
		exists[name] = e.Or(e.And(overlay.IsBypassed.Not(), isSet), e.And(overlay.IsBypassed, newCondition(isListed), isStored))
	}
	e.chargeWork(conditionWork * len(exists))
	names = nil
	for _, name := range slices.Sorted(maps.Keys(exists)) {
		if exists[name] != never {
			names = append(names, guarded{exists[name], starlark.String(name)})
		}
	}
	return names
}
