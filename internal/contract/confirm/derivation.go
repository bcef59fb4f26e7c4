package confirm

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder"
)

// serverModel says what servers are taken to force. Each forces at least as much as the previous one.
type serverModel uint8

const (
	// guaranteedServers force only what the target declares, so only they can refute.
	guaranteedServers serverModel = iota
	// metadataJournals also order all names and sizes of a server, and sync during each request of a sync call.
	metadataJournals
	// dataJournals also order all data of a server.
	dataJournals
)

// buildProblem returns the steps that the smallest crash of cube with syncs needs, and the index of each in x.Steps.
// raisedSizes persist too.
func (x *classIndex) buildProblem(
	cube guard.Cube, syncs []lengthSync, model serverModel, raisedSizes ...locatedChange,
) (p *problem, stepIndexes []int) {
	for _, added := range syncs {
		for _, call := range []int32{added.sync, x.Steps[added.writeStep].Call} {
			cube.In = append(slices.Clip(cube.In), x.graph.GetEventNode(x.graph.Trace.Calls[call].Begin))
		}
	}
	included, excluded := cube.BuildSmallestPair(x.graph.Graph), x.graph.NewSet()
	for _, node := range cube.Out {
		excluded.Add(node)
	}
	isNeeded := make([]bool, len(x.Steps))
	for index, node := range x.laterNodes {
		isNeeded[index] = node != noNode && included.Contains(node)
	}
	for _, changes := range x.callChanges {
		for _, c := range changes {
			isNeeded[c.stepIndex] = isNeeded[c.stepIndex] || included.Contains(c.node)
		}
	}
	for _, added := range syncs {
		isNeeded[added.writeStep], isNeeded[slices.Max(x.requestSteps[added.sync])] = true, true
		if model > guaranteedServers {
			isNeeded[slices.Max(x.requestSteps[x.Steps[added.writeStep].Call])] = true
		}
	}
	for _, c := range raisedSizes {
		isNeeded[c.stepIndex] = true
	}
	for index, predecessors := range slices.Backward(x.predecessors) {
		for _, earlier := range predecessors {
			isNeeded[earlier] = isNeeded[earlier] || isNeeded[index]
		}
	}
	p = &problem{rootID: x.rootID}
	positions := make([]int, len(x.Steps))
	for index := range x.Steps {
		if positions[index] = -1; isNeeded[index] {
			var added step
			for _, earlier := range x.predecessors[index] {
				added.predecessors = append(added.predecessors, positions[earlier])
				p.steps[positions[earlier]].hasReturned = x.Trace.System.Guarantees.SyncsVisibleCalls
			}
			positions[index], p.steps, stepIndexes = len(p.steps), append(p.steps, added), append(stepIndexes, index)
		}
	}
	for call := range x.callChanges {
		x.addCall(p, call, crashView{included, excluded, positions, model})
	}
	for _, c := range raisedSizes {
		p.steps[positions[c.stepIndex]].changes = append(p.steps[positions[c.stepIndex]].changes, c.change)
	}
	for _, added := range syncs {
		first, last := positions[x.requestSteps[added.sync][0]], positions[slices.Max(x.requestSteps[added.sync])]
		p.steps[first].synced = append(p.steps[first].synced, added.chunk, syncTarget{added.chunk.id, sizePart})
		order := literal{earlier: positions[added.writeStep], later: last}
		if writeEnd := positions[slices.Max(x.requestSteps[x.Steps[added.writeStep].Call])]; model > guaranteedServers {
			order = literal{earlier: writeEnd, later: first} // A sync skips the chunks beyond the size.
		}
		p.assumptions = append(p.assumptions, order)
	}
	return p, stepIndexes
}

// crashView is the input of addCall. positions maps the indexes of recorder.Class.Steps to those of problem.steps, or to
// -1.
type crashView struct {
	included, excluded persistence.Set
	positions          []int
	model              serverModel
}

// addCall adds the changes or the sync of one call to the steps of p.
func (x *classIndex) addCall(p *problem, callIndex int, view crashView) {
	call := &x.graph.Trace.Calls[callIndex]
	for requestIndex, stepIndex := range x.requestSteps[callIndex] {
		if view.positions[stepIndex] < 0 {
			break
		}
		current := &p.steps[view.positions[stepIndex]]
		hasReturned := view.model > guaranteedServers || view.included.Contains(x.graph.GetEventNode(call.End))
		current.hasReturned = current.hasReturned || hasReturned
		isSync := call.Name == "fsync" || call.Name == "fsync_dir"
		if call.Name == "syncfs" && hasReturned && (view.model > guaranteedServers || requestIndex == 0) {
			current.syncsAll = true
		}
		if isSync && hasReturned && (view.model > guaranteedServers || requestIndex == 0) {
			current.synced = []syncTarget{{call.FileID, wholeObject}}
		}
	}
	for _, c := range x.callChanges[callIndex] {
		if view.positions[c.stepIndex] < 0 {
			continue
		}
		if view.included.Contains(c.node) {
			c.outcome = persisted
		} else if view.excluded.Contains(c.node) {
			c.outcome = lost
		}
		if !c.isGuaranteed && (view.model == guaranteedServers || c.isData && view.model < dataJournals) {
			if c.locations = nil; c.syncTargets[0].id != c.syncTargets[len(c.syncTargets)-1].id {
				c.syncTargets = nil // The contract needs the syncs of both directories.
			}
		}
		changes := &p.steps[view.positions[c.stepIndex]].changes
		if last := len(*changes) - 1; last < 0 || !c.isData || (*changes)[last].outcome != c.outcome {
			*changes = append(*changes, c.change) // The adjacent sectors of one request have one location.
		}
	}
}

// addRestart adds steps that share only the placement with the others. After a kill of the job, they also force the others.
func (x *classIndex) addRestart(p *problem, changes []secondcrash.Change, model serverModel) {
	part := restartPart
	if x.isJobKill {
		part = wholeObject
	}
	for index, c := range changes {
		added, targets := step{isRestart: !x.isJobKill, hasReturned: true}, listSyncTargets(c.DirectoryIDs, part)
		if index > 0 {
			added.predecessors = []int{len(p.steps) - 1}
		}
		for earlier := 0; x.isJobKill && index == 0 && earlier < len(p.steps); earlier++ {
			added.predecessors = append(added.predecessors, earlier)
		}
		locations := x.locateDirectories(c.DirectoryIDs)
		if c.FileID != 0 && model == dataJournals && x.placement.StorageCount > 0 {
			locations = []location{x.locateStripe(c.FileID, c.Offset)}
		}
		switch {
		case slices.Contains(c.DirectoryIDs, 0):
		case c.IsSync:
			added.synced = targets
		case c.IsPersisted:
			added.changes = []change{{persisted, locations, targets}}
		default:
			added.changes = []change{{lost, locations, targets}}
		}
		p.steps = append(p.steps, added)
	}
}

// locateStripe returns the server that holds offset of a file, or its first one if the trace lacks its layout.
func (x *classIndex) locateStripe(id uint64, offset int64) location {
	at, p := x.locateFile(id), x.placement
	for index := 0; offset > 0 && index < len(x.Trace.Calls); index++ {
		if call := &x.Trace.Calls[index]; call.FileID == id && call.StripeSize > 0 && len(call.StripeServers) > 0 {
			server := int(call.StripeServers[offset/call.StripeSize%int64(len(call.StripeServers))])
			at.offset = (server - p.ServerCount - at.object.recordedServer + p.StorageCount) % p.StorageCount
			break
		}
	}
	return at
}

// isRefuted reports whether the declared guarantees exclude cube in every schedule of the class and every placement.
func (x *classIndex) isRefuted(cube guard.Cube) bool {
	p, _ := x.buildProblem(cube, nil, guaranteedServers)
	if _, answer := p.solveConstraints(); answer == guard.Unsatisfiable {
		return true
	}
	_, isRefuted := x.selectLengthSyncs(cube, guaranteedServers)
	return isRefuted || x.isRefutedBySize(cube)
}

// derivePlan returns an execution in which servers that follow model have cube, and then restartChanges.
func (x *classIndex) derivePlan(cube guard.Cube, restartChanges []secondcrash.Change, model serverModel) (plan Plan, isFound bool) {
	syncs, _ := x.selectLengthSyncs(cube, model)
	p, stepIndexes := x.buildProblem(cube, syncs, model)
	x.addRestart(p, restartChanges, model)
	found, answer := p.solveConstraints()
	if answer != guard.Satisfiable {
		return plan, false
	}
	for _, position := range found.order {
		if position < len(stepIndexes) {
			plan.StepOrder = append(plan.StepOrder, stepIndexes[position])
		}
	}
	// Another order of the creations would move the other objects, so the plan names the servers of all.
	servers := map[uint64]int{}
	for placed, server := range found.servers {
		if servers[placed.id] = server; server != placed.recordedServer && !secondcrash.IsNewDirectory(placed.id) {
			plan.MovesFiles, plan.MovesDirectories = plan.MovesFiles || placed.isFile, plan.MovesDirectories || !placed.isFile
		}
	}
	plan.Servers = recorder.BuildAssignment(x.placement, x.Trace, servers)
	return plan, true
}
