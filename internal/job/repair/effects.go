package repair

import (
	"bytes"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
)

// HaveSameEffects reports whether each rank makes the same changes and marks in both traces, in the same order.
func HaveSameEffects(original, changed *trace.Trace) bool {
	return maps.EqualFunc(listEffects(original), listEffects(changed), func(expected, actual []*trace.Call) bool {
		return slices.EqualFunc(expected, actual, func(a, b *trace.Call) bool {
			return a.Name == b.Name && a.Path == b.Path && a.NewPath == b.NewPath && a.Offset == b.Offset && bytes.Equal(a.Data, b.Data)
		})
	})
}

// listEffects returns the script's own calls that change the file system or mark a label, by rank.
func listEffects(recorded *trace.Trace) map[int32][]*trace.Call {
	effects := map[int32][]*trace.Call{}
	for index := range recorded.Calls {
		if call := &recorded.Calls[index]; call.Parent == trace.None && finding.HasEffect(call) {
			effects[call.Rank] = append(effects[call.Rank], call)
		}
	}
	return effects
}
