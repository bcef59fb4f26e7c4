package finding

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/sdk/task"
)

// Operation is the unit of which an assumption speaks: the changes of one call, its return, or its other events. In
// the layer of the file system, the changes are those of one disk call.
type Operation struct {
	// Nodes is ascending. It is empty for the start of the trace.
	Nodes []persistence.Node
	Kind  OperationKind
	// Process is the rank of the call, or else the process of the event.
	Process int32
	side    side
	// offset and ordinal are those of a change, as in assumption.Operation.
	offset, ordinal string
}

// GetSource returns the line of the call of o.
func (o *Operation) GetSource() string { return o.Kind.source }

// GetValues returns what the patterns of a rule must match to select o, which belongs to a script.
func (o *Operation) GetValues() assumption.Operation {
	values := assumption.Operation{Call: o.Kind.call, Offset: o.offset, Ordinal: o.ordinal, Phase: o.Kind.phase}
	if o.side.event != nil {
		values.Path = cmp.Or(o.side.getNewPath(), o.side.Path)
	}
	return values
}

// OperationKind is equal for the operations of one source line, in all ranks and steps.
type OperationKind struct{ call, source, phase string }

// Edge requires that Required has taken effect wherever Trigger has.
type Edge struct{ Required, Trigger *Operation }

// OperationIndex divides the nodes of a graph into the operations of one layer.
type OperationIndex struct {
	graph *persistence.Graph
	layer task.Layer
	start Operation
	// changes is indexed by event, and orderedChanges has its distinct elements.
	changes, orderedChanges []*Operation
	events                  map[int32]*Operation
	isScript                bool
	// barrierCounts has the number of barriers that the rank of a call has passed. Only those order the ranks of a script.
	barrierCounts map[*trace.Call]int
	// names is nil for a script. publishedPaths memoizes the stable pattern of the published path of an operation's event.
	names          *nameHistory
	publishedPaths map[int32]string
}

// NewOperationIndex takes time linear in the size of g.
func NewOperationIndex(g *persistence.Graph, layer task.Layer) *OperationIndex {
	t := g.Trace
	x := &OperationIndex{
		graph: g, layer: layer, start: Operation{Kind: OperationKind{call: "start"}}, isScript: sourcetext.IsRecordingOfRun(t),
		changes: make([]*Operation, len(t.Events)), events: map[int32]*Operation{}, publishedPaths: map[int32]string{},
	}
	if !x.isScript && layer != task.Filesystem {
		x.names = newNameHistory(t)
	}
	x.barrierCounts = map[*trace.Call]int{}
	passedCounts := map[int32]int{}
	for index := range t.Calls {
		call := &t.Calls[index]
		if x.barrierCounts[call] = passedCounts[call.Rank]; call.Name == "barrier" || call.Name == "checkpoint" {
			passedCounts[call.Rank]++
		}
	}
	type sequence struct {
		values  assumption.Operation
		process int32
	}
	byCall, writtenEnds, counts := map[*trace.Call]*Operation{}, map[string]int64{}, map[sequence]int{}
	for event := range int32(len(t.Events)) {
		first, end := g.GetPersistNodes(event)
		if first == end {
			continue
		}
		call := GetCall(g, layer, first)
		o := byCall[call]
		if o == nil || call == nil || layer == task.Filesystem {
			o = x.newOperation(event, true)
			byCall[call], x.orderedChanges = o, append(x.orderedChanges, o)
			x.assignOffset(o, writtenEnds)
			key := sequence{o.GetValues(), o.Process}
			counts[key]++
			o.ordinal = strconv.Itoa(counts[key])
		}
		for x.changes[event] = o; first < end; first++ {
			o.Nodes = append(o.Nodes, first)
		}
	}
	return x
}

func (x *OperationIndex) newOperation(event int32, isChange bool) *Operation {
	s := resolveEvent(x.graph.Trace, x.layer, event, isChange, "")
	o := &Operation{side: s, Process: s.event.Process, Kind: OperationKind{call: s.Call}}
	if s.call != nil {
		o.Process, o.Kind.source = s.call.Rank, s.Source
		if isChange && x.graph.Trace.HasMarkerServers { // A marker server does not reply.
			o.side.Event = s.call.Begin
		}
	}
	switch {
	case isChange && x.layer == task.Filesystem:
		o.Kind = OperationKind{call: s.DiskCall, source: s.DiskSource}
	case isChange || s.Call == "mark":
	case s.event.Op == trace.CallEnd:
		o.Kind.phase = assumption.Returns
	default:
		o.Kind.phase = assumption.Runs
	}
	return o
}

// assignOffset calls the offset of a program's sequential write "end", because lengths vary between its runs.
func (x *OperationIndex) assignOffset(o *Operation, writtenEnds map[string]int64) {
	if o.Kind.call != "write" || x.layer == task.Filesystem {
		return
	}
	offset, data := o.side.event.Offset, o.side.event.Data
	if call := o.side.call; call != nil {
		offset, data = call.Offset, call.Data
	}
	if o.offset = strconv.FormatInt(offset, 10); !x.isScript && offset == writtenEnds[o.side.Path] {
		o.offset = "end"
	}
	writtenEnds[o.side.Path] = max(writtenEnds[o.side.Path], offset+int64(len(data)))
}

// GetOperation returns the operation of node, which may be NoNode for the start of the trace.
func (x *OperationIndex) GetOperation(node persistence.Node) *Operation {
	if node == NoNode {
		return &x.start
	}
	event := x.graph.GetEvent(node)
	if x.graph.IsPersist(node) {
		return x.changes[event]
	}
	if x.events[event] == nil {
		x.events[event] = x.newOperation(event, false)
		x.events[event].Nodes = []persistence.Node{node}
	}
	return x.events[event]
}

// GetRelation returns the relation of the assumption that has edge.
func (x *OperationIndex) GetRelation(edge Edge) assumption.Relation {
	trigger, required := edge.Trigger.side, edge.Required.side
	switch {
	case edge.Trigger == edge.Required:
		return assumption.IsAtomic
	case trigger.event == nil, x.graph.Order.HappensBefore(trigger.Event, required.Event) &&
		(x.layer != task.Application || !x.isScript || edge.Trigger.Process == edge.Required.Process ||
			x.barrierCounts[trigger.call] != x.barrierCounts[required.call]):
		return assumption.AtomicWith
	}
	return assumption.Before
}

// ListUpdate returns edge.Required, after the changes that its process makes to its file since edge.Trigger.
func (x *OperationIndex) ListUpdate(edge Edge) (changes []*Operation) {
	last := edge.Required
	for _, o := range x.orderedChanges {
		if o.Nodes[0] < last.Nodes[0] && o.Process == last.Process && o.side.Path == last.side.Path &&
			x.GetRelation(Edge{o, edge.Trigger}) == assumption.AtomicWith {
			changes = append(changes, o)
		}
	}
	return append(changes, last)
}

// HasEdge reports whether the graph orders all of required before trigger already.
func (x *OperationIndex) HasEdge(required []persistence.Node, trigger persistence.Node) bool {
	return !slices.ContainsFunc(required, func(node persistence.Node) bool { return !x.graph.Precedes(node, trigger) })
}

// describeOperation returns the description of o without the qualifiers of newQualifier.
func (x *OperationIndex) describeOperation(o *Operation) assumption.Operation {
	s, description := o.side, assumption.Operation{Call: assumption.EscapeLiteral(o.Kind.call), Phase: o.Kind.phase}
	switch {
	case s.event == nil:
	case x.layer == task.Filesystem && s.Server != "":
		description.Function = assumption.EscapeLiteral(functionPunctuation.Replace(path.Base(s.diskFunction)))
		if s.event.Op == trace.Write {
			description.Length = strconv.Itoa(len(s.event.Data))
		}
		if s.call != nil {
			description.ClientCall = assumption.EscapeLiteral(s.Call)
		}
	case x.layer == task.Filesystem:
	case s.Call == "mark" && getMarkText(s.Path, s.event.Data) == "":
		description.Path = assumption.EmptyText
	case x.isScript:
		description.Path = assumption.EscapeLiteral(cmp.Or(s.getNewPath(), s.Path))
	case s.Call == "mark":
		description.Path = getStableLabel(getMarkText(s.Path, s.event.Data))
	default:
		if x.publishedPaths[s.Event] == "" {
			x.publishedPaths[s.Event] = GetStablePath(x.names.getPublishedPath(s))
		}
		if description.Path = x.publishedPaths[s.Event]; s.call == nil && len(x.graph.Trace.Servers) > 1 { // Each server has its own paths.
			description.Server = assumption.EscapeLiteral(s.Server)
		}
		// Several initial files can pass through one name. A qualifier only narrows a rule, so it needs no guess.
		if initialPath := GetStablePath(x.names.getInitialPath(s)); initialPath != description.Path {
			description.InitialPath = initialPath
		}
	}
	return description
}

var functionPunctuation = strings.NewReplacer("(*", "", ")", "")

// listImpliedEdges returns an edge for each change that the graph forces within an atomicity of edges. The atomicity
// removes the crashes that lack such a change too, and a check that fails first for its own cause cannot show whether
// they have another. So a rule covers only the changes that it names.
func (x *OperationIndex) listImpliedEdges(edges []Edge) (implied []Edge) {
	isListed := map[Edge]bool{}
	for _, edge := range edges {
		if x.layer != task.Application || x.GetRelation(edge) != assumption.AtomicWith || isListed[edge] {
			continue
		}
		isListed[edge] = true
		for _, o := range x.orderedChanges {
			if added := (Edge{o, edge.Trigger}); !isListed[added] && x.isForcedWithin(o, edge) {
				isListed[added], implied = true, append(implied, added)
			}
		}
	}
	return implied
}

// isForcedWithin reports whether the atomicity of edge implies that of o with its trigger.
func (x *OperationIndex) isForcedWithin(o *Operation, edge Edge) bool {
	g, first, last := x.graph, o.Nodes[0], edge.Required.Nodes[len(edge.Required.Nodes)-1]
	if first >= last || o == edge.Trigger || strings.HasPrefix(o.Kind.call, "fsync") || !g.Precedes(first, last) ||
		x.GetRelation(Edge{edge.Required, o}) != assumption.AtomicWith {
		return false
	}
	if x.GetRelation(Edge{o, edge.Trigger}) == assumption.AtomicWith {
		return true
	}
	// The order of a server's journal forces other earlier calls in each placement, so only a sync counts for those.
	sync := g.GetForcingEvent(first)
	return o.Kind.call == "write" && sync != trace.None && !g.Order.HappensBefore(sync, g.GetEvent(edge.Trigger.Nodes[0]))
}

// DescribeEdges returns the texts of assumptions that have all of edges, which exclude failures.
func (x *OperationIndex) DescribeEdges(edges []Edge, failures []task.Failure) []string {
	groups := map[assumption.Assumption][]Edge{}
	for _, edge := range slices.Concat(edges, x.listImpliedEdges(edges)) {
		key := assumption.Assumption{Relation: x.GetRelation(edge)}
		key.First, key.Second = x.describeOperation(edge.Required), x.describeOperation(edge.Trigger)
		groups[key] = append(groups[key], edge)
	}
	siblings := map[assumption.Operation][]*Operation{}
	for index := 0; len(edges) > 0 && index < len(x.orderedChanges); index++ {
		o := x.orderedChanges[index]
		description := x.describeOperation(o)
		siblings[description] = append(siblings[description], o)
	}
	var assumptions []assumption.Assumption
	for key, group := range groups {
		qualify := x.newQualifier(key.Relation, group, siblings[key.First])
		for _, edge := range group {
			a := key
			switch qualify(edge.Required, &a.First); a.Relation {
			case assumption.AtomicWith:
				a.First, a.Second = a.Second, a.First
			case assumption.IsAtomic:
				a.Second = assumption.Operation{}
			case assumption.Before:
			}
			assumptions = append(assumptions, a)
		}
	}
	// The edges exclude a crash whatever a restart does after it, so the rule must also name what that damages.
	if runsRestart(x.graph.Trace, x.layer) || x.layer == task.Application && x.graph.Trace.System.ProgramPath != "" {
		for _, file := range listFailureFiles(failures) {
			damaged := assumption.Operation{Call: "file", Path: assumption.EscapeLiteral(file)}
			assumptions = append(assumptions, assumption.Assumption{First: damaged, Relation: assumption.MayBeDamaged})
		}
	}
	return assumption.MergeNumbers(assumptions)
}

// newQualifier returns a function that narrows the description of the Required of one of edges, if it also selects
// siblings that need no edge. A rule then does not cover a later mistake in those.
func (x *OperationIndex) newQualifier(
	relation assumption.Relation, edges []Edge, siblings []*Operation,
) func(*Operation, *assumption.Operation) {
	isRequired := map[*Operation]bool{}
	var triggers []persistence.Node
	for _, edge := range edges {
		isRequired[edge.Required] = true
		triggers = append(triggers, edge.Trigger.Nodes[max(0, len(edge.Trigger.Nodes)-1):]...)
	}
	slices.Sort(triggers)
	getLocation := func(o *Operation) string {
		if x.layer == task.Filesystem {
			return o.side.Server
		}
		return o.offset
	}
	type sequence struct {
		location string
		process  int32
	}
	counts, ordinals := map[sequence]int{}, map[*Operation]int{}
	hasSafe, hasUnsafe := map[string]bool{}, map[string]bool{}
	for _, o := range siblings {
		location := getLocation(o)
		counts[sequence{location, o.Process}]++
		ordinals[o] = counts[sequence{location, o.Process}]
		switch next, _ := slices.BinarySearch(triggers, o.Nodes[0]); {
		case isRequired[o]:
			hasUnsafe[location] = true
		case relation != assumption.Before || next < len(triggers) && x.HasEdge(o.Nodes, triggers[next]):
			hasSafe[location] = true
		}
	}
	hasSafeLocation := false
	for location := range hasSafe {
		hasSafeLocation = hasSafeLocation || !hasUnsafe[location]
	}
	return func(o *Operation, description *assumption.Operation) {
		switch {
		case x.layer == task.Filesystem && hasSafeLocation:
			description.Server = assumption.EscapeLiteral(o.side.Server)
		case x.layer == task.Filesystem:
		case hasSafe[o.offset]:
			description.Offset, description.Ordinal = o.offset, strconv.Itoa(ordinals[o])
		case hasSafeLocation, len(hasUnsafe) == 1 && o.offset != "end":
			description.Offset = o.offset
		}
	}
}
