package lazy

import (
	"strconv"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
)

// This file logs the changes of a restart, and rebuilds the overlay from those that survive a second crash.

// changeLog holds the changes and syncs of the restart that a second crash interrupts.
type changeLog struct {
	// call is the one in progress.
	call    changelog.Call
	changes []*changelog.Change
	// files lists the keys of edits in the order of their first change.
	files []fsview.Node
	edits map[fsview.Node][]loggedEdit
	// partitions holds one partition of the first crashes per call of logPosition.
	partitions [][]condition
}

// edit is the range of a write, or the size of a truncate in both fields.
type edit struct {
	start, end number
	isTruncate bool
	// isEncoded means that the data is a part of an encodedData.
	isEncoded bool
}

// loggedEdit is a write or a truncate, with the content of the file after it.
type loggedEdit struct {
	edit
	sizes    []loggedSize
	data     *changelog.Change
	snapshot *text
	// oldLength is the size of the file before the edit.
	oldLength number
	// isKept holds, by the index of a sector, the condition that a truncate survives there without a sync.
	isKept map[int64]condition
}

// loggedSize is a change of the size of a file to length.
type loggedSize struct {
	*changelog.Change
	length number
}

// describeCallStack returns the positions of the calls in progress, innermost first.
func (e *evaluator) describeCallStack() string {
	var storage [256]byte
	description := appendPosition(storage[:0], e.position)
	for current := e.frame; current.caller != nil; current = current.caller {
		description = appendPosition(append(description, ' '), current.callPosition)
	}
	return string(description)
}

// appendPosition appends position.String(), which is too slow for each sector of a write.
func appendPosition(text []byte, position syntax.Position) []byte {
	if position.Line <= 0 || position.Col <= 0 {
		return append(text, position.String()...)
	}
	text = append(append(text, position.Filename()...), ':')
	text = append(strconv.AppendInt(text, int64(position.Line), 10), ':')
	return strconv.AppendInt(text, int64(position.Col), 10)
}

// logCall describes the call whose changes follow. arguments are its stock ones.
func (e *evaluator) logCall(name string, arguments []value) {
	if log := e.restart.log; log != nil {
		log.call = changelog.Call{Name: name}
		for _, argument := range arguments {
			if handle, isHandle := argument.(*fileHandle); isHandle {
				log.call.Path = handle.path
			} else if path, isPath := argument.(starlark.String); isPath {
				log.call.OldPath, log.call.Path = log.call.Path, string(path)
			}
		}
	}
}

// logChange adds a change in the flow, if a second crash will follow.
func (e *evaluator) logChange(change changelog.Change) *changelog.Change {
	if log := e.restart.log; log != nil {
		change.Selector, change.CallIndex, change.Site = e.And(e.getSelector(), change.Selector), e.callIndex, e.describeCallStack()
		change.Call, log.changes = log.call, append(log.changes, &change)
	}
	return &change
}

// logPathChange adds a change of path in the flow to Overlay.PathChanges.
func (e *evaluator) logPathChange(path string) {
	if e.restart.Crash == nil {
		return
	}
	change := changelog.PathChange{Path: path, Site: e.describeCallStack(), Selector: e.getSelector()}
	e.call.Overlay.PathChanges = append(e.call.Overlay.PathChanges, change)
}

// changeEntries sets entries atomically in the flow. removed is the node that loses its name, if there is one.
func (e *evaluator) changeEntries(removed fsview.Node, entries ...link) {
	change := changelog.Change{Kind: changelog.Name, Object: removed}
	for _, entry := range entries {
		e.setEntry(e.getSelector(), entry.directory, entry.name, entry.node)
		change.Entries = append(change.Entries, changelog.Entry{Directory: entry.directory, Node: entry.node, Name: entry.name})
	}
	for ancestor := entries[0].parent; len(entries) > 1 && ancestor != nil; ancestor = ancestor.parent {
		change.Ancestors = append(change.Ancestors, ancestor.node)
	}
	e.logChange(change)
}

// logEdit adds a change of file, whose size was oldLength, to the content snapshot.
func (e *evaluator) logEdit(file fsview.Node, changed edit, oldLength number, snapshot *text) {
	log := e.restart.log
	if log.edits[file] == nil {
		log.files = append(log.files, file)
	}
	if log.call.Offset = ""; !changed.isTruncate && changed.start.minimum == changed.start.maximum {
		log.call.Offset = strconv.FormatInt(changed.start.minimum, 10)
	}
	logged, length := loggedEdit{edit: changed, snapshot: snapshot, oldLength: oldLength, isKept: map[int64]condition{}}, oldLength
	addSize := func(next number) {
		isResized := always
		if isAppend := !changed.isTruncate && length.maximum <= changed.start.minimum; !isAppend || next != snapshot.length {
			isResized = e.simplifyCondition(e.testUnequalNumbers(length, next))
		}
		change := changelog.Change{Kind: changelog.Size, Object: file, Selector: isResized, SizeIndex: int64(len(logged.sizes))}
		if isResized != never {
			logged.sizes, length = append(logged.sizes, loggedSize{e.logChange(change), next}), next
		}
	}
	if !changed.isTruncate {
		sizes := e.restart.Crash.ListSizes(oldLength.minimum, changed.start.minimum, changed.end.maximum)
		for _, size := range sizes[:max(0, len(sizes)-1)] {
			isInside := e.And(changed.start.testAtLeast(size).Not(), oldLength.testAtLeast(size).Not(), changed.end.testAtLeast(size))
			addSize(e.selectNumber(isInside, newConstant(size), length))
		}
	}
	addSize(snapshot.length)
	logged.data = e.logChange(changelog.Change{Kind: changelog.Data, Object: file})
	log.edits[file] = append(log.edits[file], logged)
}

// visibleScope is the fsview.View.Scope of changelog.Crash.GetVisibleFiles.
const visibleScope = "visible/"

// selectView makes view the stored files of all further calls.
func (e *evaluator) selectView(view fsview.View) {
	if view.Scope != e.call.View.Scope {
		e.call.View = view
		clear(e.files)
		clear(e.listings)
	}
}

// crashRestart replaces the overlay by the files that any crash during or after the logged calls leaves.
// It ends the flow if those are the files of the first crash.
func (e *evaluator) crashRestart() {
	r, overlay := e.restart, e.call.Overlay
	log := r.log
	r.log, r.isRemoved = nil, map[string]condition{}
	if log.partitions != nil && len(overlay.entries)+len(log.files) > 0 {
		r.Crash.ProposeCases(e.selectCases(log.partitions))
	}
	e.endFlowIf(r.Crash.IsVoid())
	r.Crash.DecideChanges(e.Symbolic, e.call.View.FileSystem, log.changes)
	e.chargeWork(forkWork * len(log.changes))
	// A Filter also has to see the paths of the check.
	e.endFlowIf(len(overlay.entries)+len(log.files) == 0 && e.call.Filter == nil || r.Crash.IsVoid())

	finalVersions, finalContents := overlay.versions, overlay.contents
	overlay.entries, overlay.versions, overlay.contents = map[string]map[string]value{}, map[string][]fileVersion{}, map[string]*text{}
	for _, change := range log.changes {
		for _, entry := range change.Entries {
			e.setEntry(e.And(change.Selector, change.IsPersisted), entry.Directory, entry.Name, entry.Node)
			if len(change.Entries) == 1 && entry.Node.Kind == disk.File {
				overlay.versions[entry.Node.Handle] = []fileVersion{overlay.newVersion(always, always, newZeros(0))}
			}
		}
	}
	for _, file := range log.files {
		overlay.versions[file.Handle] = e.crashVersions(file, log.edits[file], finalVersions[file.Handle], finalContents)
	}
	e.endFlowIf(r.Crash.IsVoid())
	r.hasCrashed, overlay.PathChanges = true, nil
}

// crashVersions returns the versions of file after the crash: the initial one if no edit has been executed, those of
// final if an encodedData and all other edits are durable, and otherwise a torn one.
func (e *evaluator) crashVersions(file fsview.Node, edits []loggedEdit, final []fileVersion, contents map[string]*text) []fileVersion {
	overlay := e.call.Overlay
	var executions, lossConditions []condition
	for _, logged := range edits {
		executions = append(executions, e.And(logged.data.Selector, logged.data.IsExecuted))
		lossConditions = append(lossConditions, e.And(logged.data.Selector, logged.data.IsDurable.Not()))
	}
	initial, isChanged, mayLoseChange := overlay.listVersions(file)[0], e.Or(executions...), e.Or(lossConditions...)
	initial.condition = isChanged.Not()
	var torn *text
	content := e.openContent(initial.node)
	if uncut, isFound := e.restart.Crash.FindUncutNode(file); isFound {
		content = e.openContent(uncut).getSubtext(0, content.length)
	}
	switch {
	case !hasEncodedEdit(edits): // The torn version has the final ones too, and a reader then forks less.
		torn, mayLoseChange = e.buildTornContent(file, content, edits), always
	case e.fillsFirstSector(file, content, edits):
		torn, mayLoseChange = e.crashFirstSector(edits)
	default:
		torn = e.deferTornContent(file, content, edits)
	}
	versions := []fileVersion{initial, overlay.newVersion(e.And(isChanged, mayLoseChange), always, torn)}
	for _, version := range final {
		if content := contents[version.node.Handle]; content != nil && mayLoseChange != always {
			versions = append(versions, overlay.newVersion(e.And(version.condition, isChanged, mayLoseChange.Not()), always, content))
		}
	}
	return versions
}
