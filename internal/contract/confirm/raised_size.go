package confirm

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// Extensions commute, so a class does not say which request has raised a size. A size that persists then forces only
// what each of those requests would.

// listRaisingRequests returns a copy of size for each request that can raise the file to it. It returns none unless
// the guarantees apply to those requests, and one of them must have run.
func (x *classIndex) listRaisingRequests(fileID uint64, size locatedChange) (alternatives []locatedChange) {
	t, isGuaranteed := x.Trace, false
	for index := range t.Calls {
		call := &t.Calls[index]
		if call.FileID != fileID || call.Name != "write" && call.Name != "truncate" || call.Offset+int64(len(call.Data)) < size.offset {
			continue
		}
		raising := size
		raising.stepIndex, raising.outcome = -1, persisted
		for _, stepIndex := range x.requestSteps[index] {
			for _, event := range t.Events[x.Steps[stepIndex].FirstEvent:x.Steps[stepIndex].EndEvent] {
				if len(size.locations) > 0 && int(event.Process) == size.locations[0].object.recordedServer {
					raising.stepIndex, isGuaranteed = stepIndex, isGuaranteed || x.isJournaled(&event)
				}
			}
		}
		if raising.stepIndex < 0 { // The call belongs to the setup, or the client has cached it.
			return nil
		}
		alternatives = append(alternatives, raising)
	}
	if !isGuaranteed {
		return nil
	}
	return alternatives
}

// isRefutedBySize reports whether a size persists in cube, and forces a lost change whichever request has raised it.
func (x *classIndex) isRefutedBySize(cube guard.Cube) bool {
	included, largest := cube.BuildSmallestPair(x.graph.Graph), map[uint64]locatedChange{}
	for index, changes := range x.callChanges {
		for _, c := range changes {
			call := &x.Trace.Calls[index]
			if call.Name == "write" && !c.isData && included.Contains(c.node) && c.offset > largest[call.FileID].offset {
				largest[call.FileID] = c
			}
		}
	}
	mayBeSolvable := func(raising locatedChange) bool {
		p, _ := x.buildProblem(cube, nil, guaranteedServers, raising)
		_, answer := p.solveConstraints()
		return answer != guard.Unsatisfiable
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(largest)), func(fileID uint64) bool {
		alternatives := x.listRaisingRequests(fileID, largest[fileID])
		return len(alternatives) > 1 && !slices.ContainsFunc(alternatives, mayBeSolvable)
	})
}
