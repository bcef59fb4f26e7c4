package finding

import (
	"cmp"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// Sites are the indexes in Trace.Sites of the lines that the developer of one layer knows a node by: the
// server's for the file system, and otherwise those of the innermost and the outermost client call.
type Sites struct {
	inner, outer int32
	// pathPattern stands for the line in an application that was traced without source lines.
	pathPattern string
}

// GetSites returns the sites of node for the developer of layer.
func GetSites(g *persistence.Graph, layer task.Layer, node persistence.Node) Sites {
	if node == NoNode {
		return Sites{inner: trace.None, outer: trace.None}
	}
	inner := GetCall(g, layer, node)
	if inner == nil {
		event := getEvent(g, node)
		return newSites(g.Trace, layer, event.Site, trace.None, event.Path)
	}
	outer := inner
	for outer.Parent != trace.None {
		outer = &g.Trace.Calls[outer.Parent]
	}
	return newSites(g.Trace, layer, inner.Site, outer.Site, inner.Path)
}

func newSites(t *trace.Trace, layer task.Layer, inner, outer int32, filePath string) Sites {
	if layer == task.Application && (outer == trace.None || t.Sites[outer].Line == 0) {
		return Sites{inner, outer, GetPathPattern(filePath)}
	}
	return Sites{inner: inner, outer: outer}
}

// GetCall returns the innermost client call of node, or nil if the developer of layer sees only its disk call.
func GetCall(g *persistence.Graph, layer task.Layer, node persistence.Node) *trace.Call {
	if layer == task.Filesystem || node == NoNode || getEvent(g, node).Call == trace.None {
		return nil
	}
	return &g.Trace.Calls[getEvent(g, node).Call]
}

// MissingSync identifies the line after which, or before which, a sync is missing. It is comparable.
type MissingSync struct {
	layer    task.Layer
	sites    Sites
	isBefore bool
	// isAtomicity marks two lines, sites and secondSites, that need atomicity instead of a sync.
	isAtomicity bool
	secondSites Sites
	// diskOperation separates the disk calls of a trace that has no sites.
	diskOperation trace.Op
	// pathPattern separates the files that one line writes, and not the ranks and steps of one file.
	pathPattern string
}

// GetMissingSync returns the sync that would make node durable at once.
func GetMissingSync(g *persistence.Graph, layer task.Layer, node persistence.Node) MissingSync {
	sync := MissingSync{layer: layer, sites: GetSites(g, layer, node)}
	if node == NoNode {
		return sync
	}
	path := getEvent(g, node).Path
	if call := GetCall(g, layer, node); call != nil {
		path = call.Path
	} else {
		sync.diskOperation = getEvent(g, node).Op
	}
	// A line of a lower layer has one purpose whatever its path, unlike an application's helper function.
	if layer == task.Application {
		sync.pathPattern = GetPathPattern(path)
	}
	return sync
}

// Candidate is the first cause that was found for one ID.
type Candidate struct {
	ID    string
	Layer task.Layer
	Cause Cause
	// IsReported is whether a report already has ID, which therefore cannot be merged into another.
	IsReported bool
}

// GroupCandidates maps the ID of each candidate to the ID of its finding. Causes that one sync removes
// are one finding: a lost operation can do several kinds of damage and have several deadlines, and several
// lines can write one file before one deadline. The result does not depend on the order of candidates.
func GroupCandidates(g *persistence.Graph, candidates []Candidate) map[string]string {
	candidates = slices.SortedStableFunc(slices.Values(candidates), func(a, b Candidate) int {
		// Order sorts after Durability, and is preferred because its deadline comes before the return.
		return cmp.Or(compareBools(b.IsReported, a.IsReported), cmp.Compare(b.Cause.Kind, a.Cause.Kind), cmp.Compare(a.ID, b.ID))
	})
	findingIDs, bySync := map[string]string{}, map[MissingSync]string{}
	for _, candidate := range candidates {
		syncs := listSufficientSyncs(g, candidate.Layer, candidate.Cause)
		id := findingIDs[candidate.ID]
		if candidate.IsReported {
			id = candidate.ID
		}
		for _, sync := range syncs {
			id = cmp.Or(id, bySync[sync])
		}
		id = cmp.Or(id, candidate.ID)
		for _, sync := range syncs {
			bySync[sync] = cmp.Or(bySync[sync], id)
		}
		findingIDs[candidate.ID] = id
	}
	return findingIDs
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// listSufficientSyncs returns the syncs of which any one removes cause.
func listSufficientSyncs(g *persistence.Graph, layer task.Layer, cause Cause) []MissingSync {
	if cause.First == NoNode {
		return nil
	}
	syncs := []MissingSync{GetMissingSync(g, layer, cause.First)}
	if cause.Kind == report.Atomicity {
		syncs[0].isAtomicity, syncs[0].secondSites = true, GetSites(g, layer, cause.Second)
		return syncs
	}
	call := GetCall(g, layer, cause.First)
	if call == nil {
		return syncs
	}
	syncedPath := call.Path
	if GetSyncName(call) != "fsync" {
		syncedPath = path.Dir(cmp.Or(call.NewPath, call.Path))
	}
	pattern := findConstantNames(g.Trace).getPattern(syncedPath)
	return append(syncs, MissingSync{layer: layer, sites: GetSites(g, layer, cause.Second), isBefore: true, pathPattern: pattern})
}
