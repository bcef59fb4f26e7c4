package persistence

import (
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// The disk calls that follow a trace.PowerLoss replace the content of a disk with one of its crash images. No crash can
// interrupt them, so the last one gets a single micro-operation with the effects of all.

// replacementModel splits those calls without the stale data and deferred effects of the server's own model.
var replacementModel = &model{journalsData: true}

// splitReplacement is splitEvent for one of those calls.
func (s *splitter) splitReplacement(event *trace.Event, isLast bool) error {
	s.addNode(operation{})
	serverModel := s.models[event.Process]
	s.models[event.Process], s.isReplacing = replacementModel, true
	err := s.splitEvent(event)
	s.models[event.Process], s.isReplacing = serverModel, false
	if isLast && len(s.replacementEffects) > 0 {
		root := s.graph.GetRoot(int(event.Process))
		s.addNode(operation{kind: replacementOperation, inode: root}, keepLastEffects(s.replacementEffects)...)
		s.replacementEffects = nil
	}
	return err
}

// keepLastEffects returns the last effect on each location. The files are new, so they have nothing to zero.
func keepLastEffects(effects []Effect) (kept []Effect) {
	type location struct {
		kind   EffectKind
		inode  Inode
		name   string
		sector int64
	}
	isAssigned := map[location]bool{}
	for _, effect := range slices.Backward(effects) {
		key := location{kind: effect.Kind, inode: effect.Inode, name: effect.Name}
		if effect.Kind == SetSector {
			key.sector = effect.Offset
		}
		if effect.Kind != ZeroFrom && !isAssigned[key] {
			isAssigned[key], kept = true, append(kept, effect)
		}
	}
	slices.Reverse(kept)
	return kept
}

// findReplacement returns the half-open range of the events of t that replace a disk.
func findReplacement(t *trace.Trace) (start, end int) {
	mark := int(t.FindFaultMark(trace.PowerLoss))
	if mark == trace.None {
		return 0, 0
	}
	for end = mark + 1; end < len(t.Events); end++ {
		if event := &t.Events[end]; event.Process != t.Events[mark].Process || !event.Op.IsDiskCall() || event.Op.IsSync() {
			break
		}
	}
	return mark + 1, end
}
