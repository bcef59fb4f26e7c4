package confirm

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// Under instrument.Placement.DiscardsUnsyncedData, data survives only below a length that a sync has stored. So a crash
// that keeps such data must also have run a sync, which the contract graph does not know.

// lengthSync makes a crash run all requests of the call sync, after the step writeStep, until it has synced the chunk.
type lengthSync struct {
	writeStep int
	sync      int32
	chunk     syncTarget
}

// listLengthSyncs returns the alternatives under which c can survive in a crash of cube. isNeeded is false if the setup
// has synced a sufficient length. writeIndex is the call of c.
func (x *classIndex) listLengthSyncs(cube guard.Cube, writeIndex int, c locatedChange) (alternatives []lengthSync, isNeeded bool) {
	var writeSteps []int
	var syncs []int32
	isNeeded, truncateStep := true, -1
	for index := range x.graph.Trace.Calls {
		call, steps := &x.graph.Trace.Calls[index], x.requestSteps[index]
		isCovering := call.Name == "write" && call.Offset+int64(len(call.Data)) > c.offset
		isCutting := (call.Name == "truncate" || call.Name == "create") && call.Offset <= c.offset
		precedesCall := func(node persistence.Node) bool { return x.graph.Precedes(node, x.graph.GetEventNode(call.Begin)) }
		switch {
		case call.Name == "syncfs" && call.Begin != trace.None && !slices.ContainsFunc(cube.Out, precedesCall):
			syncs = append(syncs, int32(index))
		case call.FileID != x.Trace.Calls[writeIndex].FileID:
		case call.Begin == trace.None:
			isNeeded = isCutting || isNeeded && !isCovering
		case len(steps) == 0 || slices.ContainsFunc(cube.Out, precedesCall):
		case index == writeIndex:
			writeSteps = slices.Insert(writeSteps, 0, c.stepIndex)
		case isCovering:
			writeSteps = append(writeSteps, steps[0])
		case isCutting && steps[len(steps)-1] < c.stepIndex:
			isNeeded, truncateStep = true, max(truncateStep, steps[len(steps)-1])
		case call.Name == "fsync":
			syncs = append(syncs, int32(index))
		}
	}
	for _, writeStep := range writeSteps {
		write := x.Steps[writeStep]
		for _, sync := range syncs {
			lastStep := slices.Max(x.requestSteps[sync])
			precedesWrite := x.Steps[lastStep].Phase < write.Phase ||
				x.Steps[lastStep].Rank == write.Rank && lastStep < writeStep
			if !precedesWrite && slices.Max(x.requestSteps[write.Call]) > truncateStep {
				alternatives = append(alternatives, lengthSync{writeStep, sync, c.syncTargets[len(c.syncTargets)-1]})
			}
		}
	}
	return alternatives, isNeeded
}

// selectLengthSyncs returns syncs under which the data that cube needs can survive, as far as a greedy choice finds
// them. isRefuted means that there is none for some data, regardless of the other choices.
func (x *classIndex) selectLengthSyncs(cube guard.Cube, model serverModel) (selected []lengthSync, isRefuted bool) {
	if x.isJobKill { // A sync of restart can store the length.
		return nil, false
	}
	mayBeSolvable := func(syncs ...lengthSync) bool {
		p, _ := x.buildProblem(cube, syncs, model)
		_, answer := p.solveConstraints()
		return answer != guard.Unsatisfiable
	}
	for index, changes := range x.callChanges {
		previousStep := -1 // The last needed sector of a request stands for the others.
		for _, c := range slices.Backward(changes) {
			if !c.needsSyncedLength || c.stepIndex == previousStep || !slices.Contains(cube.In, c.node) {
				continue
			}
			previousStep = c.stepIndex
			alternatives, isNeeded := x.listLengthSyncs(cube, index, c)
			if !isNeeded {
				continue
			}
			extendsSelected := func(added lengthSync) bool { return mayBeSolvable(append(selected, added)...) }
			if position := slices.IndexFunc(alternatives, extendsSelected); position >= 0 {
				selected = append(selected, alternatives[position])
			} else if !slices.ContainsFunc(alternatives, func(only lengthSync) bool { return mayBeSolvable(only) }) {
				return nil, true
			}
		}
	}
	return selected, false
}
