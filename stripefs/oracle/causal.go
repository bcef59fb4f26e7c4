package oracle

import (
	"errors"
	"strconv"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// decidedUpdates lists the updates of one segment that happen before a survivor.
type decidedUpdates struct {
	callEnds []int32
	// key identifies callEnds in the keys of queries.
	key string
}

// A run of whole sectors in one segment is judged together if it has at least minimumRunLength
// sectors and at most maximumRunUpdateCount updates, whose combinations multiply.
const (
	minimumRunLength      = 2
	maximumRunUpdateCount = 6
)

// checkCausalData is checkFileData under the causal contract. A read of a survivor table depends on
// every sector of the trace, so a run of sectors shares one.
func (j judge) checkCausalData(file *object, handle stripefs.Entry) {
	h, segments := j.history, file.content.segments
	for offset := int64(0); offset < file.content.writtenEnd; {
		for segments[0].end <= offset {
			segments = segments[1:]
		}
		start, current := offset, &segments[0]
		sectorCount := (current.end - start) / h.sectorSize
		if j.isCollecting || sectorCount < minimumRunLength || len(current.updates) > maximumRunUpdateCount {
			// A task, unlike a query function, may write to a survivor table.
			phase := contractPhase
			if j.isCollecting {
				phase = getSurvivorPhase(j.round)
			}
			j.context.Spawn(phase, encodeKey(sectorTask, handle.String(), int64(file.index), start))
			offset += h.sectorSize
			continue
		}
		j.context.ForEach(1, func(context task.Context, _ int) error {
			err := judge{history: h, context: context}.checkSectorRun(file, handle, current, start, int(sectorCount))
			return wrapError(err, damageUnreadable, file.path)
		})
		offset += sectorCount * h.sectorSize
	}
}

func (j judge) checkSectorRun(file *object, handle stripefs.Entry, s *segment, start int64, sectorCount int) error {
	h, decided := j.history, &decidedUpdates{}
	var last *update
	for index, current := range s.updates {
		isDurable, err := j.precedesSurvivor(current.durability.callEnds)
		if err != nil {
			return err
		}
		if isDurable {
			last, decided.callEnds, decided.key = current, append(decided.callEnds, current.call.End), decided.key+strconv.Itoa(index)+","
		}
	}
	if last == nil {
		return nil // Round 0 has reported what the commit contract forbids.
	}
	decided.key += "/"
	reader := h.newSectorReader(handle)
	isLegal, err := j.context.HoldsForAll(encodeKey('c', decided.key+handle.String(), start), sectorCount, func(context task.Context, index int) (bool, error) {
		err := judge{history: h, context: context, decided: decided}.checkFileSector(reader, start+int64(index)*h.sectorSize)
		if failure, isFailure := errors.AsType[*task.Failure](err); isFailure {
			return failure.Damage != damageDataLost, nil
		}
		return true, err
	})
	if isLegal || err != nil {
		return err
	}
	return newFailure(damageDataLost, file.path, h.describeUpdate(last)+" or later data", "earlier data or zeros")
}
