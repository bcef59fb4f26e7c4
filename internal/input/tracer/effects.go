package tracer

import (
	"bytes"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// effect is something that a run does: a kind of call on a path, or a printed line.
type effect struct {
	op   trace.Op
	text string
	// occurrence numbers the repetitions from 0. Writes have none, because their division depends on timing.
	occurrence int
}

func listEffects(log *capture.Log) map[effect]bool {
	effects, counts := map[effect]bool{}, map[effect]int{}
	addEffect := func(op trace.Op, text string) {
		key := effect{op: op, text: text}
		if effects[effect{op, text, counts[key]}] = true; op != trace.Write {
			counts[key]++
		}
	}
	for _, step := range log.Steps {
		if step.HasSucceeded && step.Op != trace.Mark && step.Op != capture.StartOp {
			addEffect(step.Op, step.Path)
		}
	}
	var output []byte
	for _, record := range log.Records {
		if record.Event.Op == trace.Mark && record.Kind != capture.RankOutputRecord {
			output = append(output, record.Event.Data...)
		}
	}
	for line := range bytes.Lines(output) {
		addEffect(trace.Mark, string(line))
	}
	return effects
}
