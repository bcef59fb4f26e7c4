package finding

import (
	"cmp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// buildRepairedCrash returns the nearest crash to the witness without its cause: it loses nothing, and completes the missing call.
func buildRepairedCrash(g *persistence.Graph, x Example) persistence.Set {
	repaired := x.Witness
	if missing, _ := x.Cause.SplitNodes(); missing != NoNode && !isLost(g, x.Witness, missing) {
		repaired = addNodes(g, repaired, missing)
		if call := GetCall(g, task.Application, missing); call != nil && call.End != trace.None {
			repaired = addNodes(g, repaired, g.GetEventNode(call.End))
		}
	}
	return addNodes(g, repaired, listLostNodes(g, repaired)...)
}

// buildSmallestWitness returns the earliest crash that has the present node of cause, and loses only the missing one.
func buildSmallestWitness(g *persistence.Graph, cause Cause) persistence.Set {
	crash := g.NewSet()
	missing, present := cause.SplitNodes()
	if present != NoNode {
		crash = addNodes(g, crash, present)
	}
	if crash = addNodes(g, crash, listLostNodes(g, crash)...); missing != NoNode {
		crash = removeNodes(g, crash, missing)
	}
	return crash
}

// SplitNodes returns the node that a witness lacks, and the one that it has.
func (c Cause) SplitNodes() (missing, present persistence.Node) {
	if c.Kind == report.Atomicity || c.First == NoNode {
		return c.Second, c.First
	}
	return c.First, c.Second
}

// newComparison returns nil if failure names all its damaged files. A restart function that fails has not
// reached its other files, so their differences are no damage.
func newComparison(g *persistence.Graph, failure task.Failure, x Example) *report.Comparison {
	hasRestart := runsRestart(g.Trace, failure.Layer)
	if failure.Layer != task.Application || hasRestart && failure.Damage != checkDamage || !hasRestart && hasFile(failure) {
		return nil
	}
	comparison := &report.Comparison{}
	if reference := buildRepairedCrash(g, x); !slices.Equal(reference, x.Witness) {
		comparison.References = append(comparison.References, g.EncodeCrash(reference))
	}
	// After a restart, a later crash also has newer versions of intact files.
	missing, _ := x.Cause.SplitNodes()
	if nodes := slices.Collect(x.Witness.GetNodes()); hasRestart && len(nodes) > 0 && (missing == NoNode || !isLost(g, x.Witness, missing)) {
		comparison.References = append(comparison.References, g.EncodeCrash(removeNodes(g, x.Witness, nodes[len(nodes)-1])))
	}
	return comparison
}

// ListReadFiles returns report.Comparison.ReadFiles, from the failures of a finding and that of its witness.
func ListReadFiles(witnessed task.Failure, failures []task.Failure) []string {
	source, _, _ := strings.Cut(witnessed.Message, " ")
	isOtherAssertion := func(failure task.Failure) bool { return !strings.HasPrefix(failure.Message, source) }
	return append([]string{witnessed.File}, listFailureFiles(slices.DeleteFunc(slices.Clone(failures), isOtherAssertion))...)
}

func listFailureFiles(failures []task.Failure) (files []string) {
	for _, failure := range failures {
		files = append(files, failure.File)
	}
	return sortDistinct(files)
}

// AddDamagedFiles returns the files of found with damaged, which are those of its witness's image. If the assertion
// has failed there on a damaged file, it adds the files on which that assertion fails in other states, and their siblings.
func AddDamagedFiles(t *trace.Trace, found report.Finding, damaged []string) []string {
	if c := found.Comparison; c != nil && len(c.ReadFiles) > 0 && slices.Contains(damaged, c.ReadFiles[0]) {
		damaged = slices.Concat(damaged, c.ReadFiles, listCopies(t, damaged, c.ReadFiles))
	}
	return sortDistinct(slices.Concat(found.Files, damaged))
}

// listCopies returns the files of t that are to one of read what one of damaged is to read[0]: they have the same numbers.
func listCopies(t *trace.Trace, damaged, read []string) (copies []string) {
	readShape, readNumbers := numbered.SplitNumbers(read[0])
	isDamagedShape, hasFailure := map[string]bool{}, map[string]bool{}
	for _, file := range damaged {
		if shape, numbers := numbered.SplitNumbers(file); slices.Equal(numbers, readNumbers) {
			isDamagedShape[shape] = true
		}
	}
	for _, file := range read {
		if shape, numbers := numbered.SplitNumbers(file); shape == readShape {
			hasFailure[strings.Join(numbers, " ")] = true
		}
	}
	for index := range t.Calls {
		file := cmp.Or(getRenamedPath(&t.Calls[index]), t.Calls[index].Path)
		if shape, numbers := numbered.SplitNumbers(file); isDamagedShape[shape] && hasFailure[strings.Join(numbers, " ")] {
			copies = append(copies, file)
		}
	}
	return copies
}

// damage collects the files that differ between some witnesses and their repaired crashes.
type damage struct {
	graph   *persistence.Graph
	renames renameList
	// events has the calls that the failures depend on.
	events map[Sites][]int32
	// isReadPattern has the patterns of the files that the check has read last.
	isReadPattern map[string]bool
	// omitsOlderVersions omits a file that a pending call would rename or remove. It is a valid input of a restart function.
	omitsOlderVersions bool

	files []string
	// isChanged has all names of files, and those of further files that count only if the check has read them last.
	isChanged map[string]bool
}

func newDamage(g *persistence.Graph, failures []task.Failure, dependencies []persistence.Node) *damage {
	d := &damage{
		graph: g, renames: listRenames(g.Trace), events: groupEventsBySites(g, dependencies),
		isReadPattern: map[string]bool{}, isChanged: map[string]bool{}, files: listNamedFiles(g.Trace, failures),
	}
	for _, file := range listFailureFiles(failures) {
		d.isReadPattern[GetPathPattern(file)] = true
	}
	d.omitsOlderVersions = len(d.files) > 0 && runsRestart(g.Trace, task.Application)
	return d
}

func (d *damage) addExample(x Example) {
	g := d.graph
	missing, present := x.Cause.SplitNodes()
	lost := (&shrinker{graph: g, witness: x.Witness}).listRootLostNodes() // The shrinker has persisted all that the failure does not need.
	nodes := slices.Concat([]persistence.Node{missing}, x.Missing, lost)
	isVisited := map[MissingSync]bool{}
	for _, node := range nodes {
		if sync := GetMissingSync(g, task.Application, node); node != NoNode && g.IsPersist(node) && !isVisited[sync] {
			isVisited[sync] = true
			d.addMissingNode(x, node)
		}
	}
	if present == NoNode || !g.IsPersist(present) {
		return
	}
	call, isAtomicity := GetCall(g, task.Application, present), x.Cause.Kind == report.Atomicity
	switch {
	case missing == NoNode || call != nil && (isAtomicity && (call.Name == "unlink" || isTruncation(call)) || isUpdateIncomplete(g, x.Witness, present)):
		d.addCalls(x, present, true)
	case !isIntact(g, x.Witness, present):
		d.addCalls(x, present, false)
	}
}

func (d *damage) addMissingNode(x Example, node persistence.Node) {
	call, isAtomicity := GetCall(d.graph, task.Application, node), x.Cause.Kind == report.Atomicity
	isOlder := isAtomicity && (node != x.Cause.Second || call != nil && (call.Name == "rename" || call.Name == "unlink"))
	d.addCalls(x, node, !d.omitsOlderVersions || !isOlder)
}

func isTruncation(call *trace.Call) bool {
	return call.Name == "create" && !call.Created || call.Name == "truncate" && call.Offset == 0
}

// isUpdateIncomplete reports whether node belongs to a write of which witness lacks a part, or that its rank continues with its next call.
func isUpdateIncomplete(g *persistence.Graph, witness persistence.Set, node persistence.Node) bool {
	index := getEvent(g, node).Call
	call, later := &g.Trace.Calls[index], g.Trace.Calls[index+1:]
	if call.Name != "write" {
		return false
	}
	next := slices.IndexFunc(later, func(other trace.Call) bool { return other.Rank == call.Rank })
	isIncomplete := next >= 0 && later[next].Name == "write" && later[next].FileID == call.FileID
	for other := range g.NewPersistSet().GetNodes() {
		event := getEvent(g, other)
		isIncomplete = isIncomplete || event.Call == index && event.Op == trace.Write && !witness.Contains(other)
	}
	return isIncomplete
}

// addCalls adds the file of node, and those of the other calls at its site that the failures depend on.
func (d *damage) addCalls(x Example, node persistence.Node, isDamaged bool) {
	g, t := d.graph, d.graph.Trace
	own := g.GetEvent(node)
	isSynced := func(event int32) (isSynced bool) {
		if call := t.Events[event].Call; call != trace.None {
			_, isSynced = findCommitCall(t, int(call))
		}
		return isSynced
	}
	lacksSync, moveCount := isLost(g, x.Witness, node) && !isSynced(own), d.countMoves(x.Witness, node)
	for _, event := range append([]int32{own}, d.events[GetSites(g, task.Application, node)]...) {
		if lacksSync && isSynced(event) {
			continue
		}
		names, _ := d.renames.listNames(t, findOpeningEvent(t, event))
		for index := range names {
			if len(t.Calls) == 0 && t.Workload.Main != "" { // The check of a traced program sees each disk as a directory.
				names[index] = "/" + t.Processes[t.Events[event].Process] + names[index]
			}
			d.isChanged[names[index]] = true
		}
		if names = names[min(moveCount, len(names)-1):]; isDamaged {
			index := slices.IndexFunc(names, func(name string) bool { return d.isReadPattern[GetPathPattern(name)] })
			d.files = append(d.files, names[max(0, index)])
		}
	}
}

// countMoves returns the number of renames after which the file of node has the name under which witness lacks its change.
func (d *damage) countMoves(witness persistence.Set, node persistence.Node) int {
	g := d.graph
	opening := findOpeningEvent(g.Trace, g.GetEvent(node))
	_, moves := d.renames.listNames(g.Trace, opening)
	count := len(slices.DeleteFunc(moves, func(event int32) bool { return !witness.Contains(g.GetEventNode(event)) }))
	if g.Trace.Events[opening].Call == trace.None {
		if g.Trace.Events[opening].Op == trace.Rename {
			return max(count, 1)
		}
		return count
	}
	// A file that does not exist yet is missed under the name that publishes it.
	if call := &g.Trace.Calls[g.Trace.Events[opening].Call]; call.Name == "rename" || call.Created && !witness.Contains(g.GetEventNode(call.Begin)) {
		return max(count, 1)
	}
	return count
}

// findOpeningEvent returns the start of the call that opened the handle on which the call of event acts, or else event.
func findOpeningEvent(t *trace.Trace, event int32) int32 {
	index := t.Events[event].Call
	if index == trace.None || t.Calls[index].Name != "write" && t.Calls[index].Name != "truncate" {
		return event
	}
	for call := &t.Calls[index]; index >= 0 && t.Calls[index].Begin != trace.None; index-- {
		if other := &t.Calls[index]; (other.Name == "create" || other.Name == "open") && other.FileID == call.FileID && other.Path == call.Path {
			return other.Begin
		}
	}
	return event
}
