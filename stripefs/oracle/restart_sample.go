package oracle

import (
	"slices"
	"sync"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// A read of blockLength bytes has at most 2^maxRewrittenSectorCount times the results of a read of one sector.
const blockLength, maxRewrittenSectorCount = 256 << 10, 4

// rewritesFewSectors reports whether the events of t write at most maxRewrittenSectorCount sectors of each local file.
func rewritesFewSectors(t *trace.Trace) bool {
	counts := map[localPath]int64{}
	for index := range t.Events {
		if event := &t.Events[index]; event.Op == trace.Write {
			file, sectorSize := localPath{int(event.Process), event.Path}, int64(t.Servers[event.Process].SectorSize)
			if counts[file] += roundUp(event.Offset%sectorSize+int64(len(event.Data)), sectorSize) / sectorSize; counts[file] > maxRewrittenSectorCount {
				return false
			}
		}
	}
	return true
}

var blockPool = sync.Pool{New: func() any { return new([blockLength]byte) }}

// checkFileBlocks is checkFileData with one read for the adjacent sectors of a stripe unit.
func (h *history) checkFileBlocks(context task.Context, file *object, handle stripefs.Entry) {
	var blocks [][2]int64
	for offset, end := int64(0), file.content.writtenEnd; offset < end; offset = file.content.skipHole(offset+h.sectorSize, end) {
		if last := len(blocks) - 1; last >= 0 && blocks[last][1] == offset && offset%handle.Layout.StripeSize%blockLength != 0 {
			blocks[last][1] += h.sectorSize
		} else {
			blocks = append(blocks, [2]int64{offset, offset + h.sectorSize})
		}
	}
	context.SetSource(file.source)
	context.ForEach(len(blocks), func(context task.Context, index int) error {
		buffer := blockPool.Get().(*[blockLength]byte)
		defer blockPool.Put(buffer)
		start, end := blocks[index][0], blocks[index][1]
		err := stripefs.NewLocalClient(context).ReadSparse(handle, buffer[:end-start], start)
		for offset := start; offset < end && err == nil; offset += h.sectorSize {
			err = judge{history: h, context: context}.checkPiece(file, handle, offset, viewString(buffer[offset-start:][:h.sectorSize]))
		}
		return wrapError(err, damageUnreadable, file.path)
	})
}

// buildSampledPhases returns the phases of the file system's layer for the second trace restarted, with the data of the
// selected files only.
func (h *history) buildSampledPhases(restarted *trace.Trace, isSelected func(file *object) bool) []task.Phase {
	readsBlocks := rewritesFewSectors(restarted)
	phases := append(h.buildFileSystemPhases(), h.buildNewFilePhase())
	contract := &phases[slices.IndexFunc(phases, func(phase task.Phase) bool { return phase.Name == contractPhase })]
	run := contract.Run
	contract.Run = func(context task.Context, key string) error {
		switch decoded := decodeKey(key); {
		case decoded.kind == longReadTask, decoded.kind == boundaryReadTask, decoded.kind == listingTask:
			return nil // The read path does not depend on the number of crashes.
		case decoded.text != "" && !isSelected(h.objectList[decoded.numbers[0]]):
			return nil
		case decoded.kind == dataTask && readsBlocks && h.objectList[decoded.numbers[0]].content.writtenEnd >= blockLength:
			handle, err := stripefs.ParseEntry(decoded.text)
			if err == nil {
				h.checkFileBlocks(context, h.objectList[decoded.numbers[0]], handle)
			}
			return err
		}
		return run(context, key)
	}
	return phases
}

// buildFileOracle evaluates a result of recordUse under the contract that stripefs promises.
func buildFileOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	hasKnownContent := map[uint64]bool{}
	for _, call := range t.Calls {
		hasKnownContent[call.FileID] = hasKnownContent[call.FileID] || call.Name == "write"
	}
	return buildSelectedFileOracle(t, hasKnownContent)
}

// buildSelectedFileOracle judges all names, and the data of the files whose ID isSelected.
func buildSelectedFileOracle(t *trace.Trace, isSelected map[uint64]bool) ([]task.Phase, error) {
	indexed, err := trace.IndexTrace(t)
	if err != nil {
		return nil, err
	}
	h, err := buildHistory(indexed, commitContract)
	if err != nil {
		return nil, err
	}
	for _, file := range h.objectList {
		file.content.samplesHoles = file.content.exceedsHoleLimit(file.content.writtenEnd)
	}
	return h.buildSampledPhases(t, func(file *object) bool { return isSelected[file.id] }), nil
}

// buildCheckpointOracle evaluates the checkpoint calls of a second trace.
func buildCheckpointOracle(t *trace.Trace, _ task.Restart) ([]task.Phase, error) {
	h, err := buildCallHistory(t)
	if err != nil {
		return nil, err
	}
	return append([]task.Phase{h.buildStartPhase()}, h.buildCheckpointPhases(h.indexCheckpoints())...), nil
}

// buildCallHistory returns the history of a second trace without its files.
func buildCallHistory(t *trace.Trace) (*history, error) {
	withoutCalls := *t // The trace does not say where its old files come from.
	withoutCalls.Calls = nil
	indexed, err := trace.IndexTrace(&withoutCalls)
	if err != nil {
		return nil, err
	}
	h, err := buildHistory(indexed, commitContract)
	if err != nil {
		return nil, err
	}
	h.trace = t
	return h, nil
}

// listRelevantObjects returns the objects that recovery has trimmed or written, then those that it has
// changed otherwise, and then those in use before the crash, latest first. It stops at limit accepted ones.
func (h *history) listRelevantObjects(restart task.Restart, limit int, isAccepted func(*object) bool) (objects []*object) {
	addObject := func(candidate *object) {
		if len(objects) < limit && candidate != nil && !slices.Contains(objects, candidate) && isAccepted(candidate) {
			objects = append(objects, candidate)
		}
	}
	isDataChange := func(event *trace.Event) bool { return event.Op == trace.Write || event.Op == trace.Truncate }
	for _, isSelected := range []func(*trace.Event) bool{
		func(event *trace.Event) bool { return isDataChange(event) && event.Offset%pageSize != 0 },
		isDataChange,
		func(*trace.Event) bool { return true },
	} {
		for index := range restart.Changes {
			if event := &restart.Changes[index]; isSelected(event) {
				addObject(h.findOwner(event.Path))
			}
		}
	}
	for call := range h.listRecentCalls(restart.HasExecuted) {
		for _, id := range []uint64{call.FileID, call.ReplacedID, call.DirectoryID} {
			addObject(h.objects[id])
		}
		if len(objects) == limit {
			break
		}
	}
	return objects
}
