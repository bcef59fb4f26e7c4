package repair

import (
	"bytes"
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
)

// HaveSameEffects reports whether both traces have the same changes and marks. An insertion can let another rank win a
// race, so it ignores which rank makes each.
func HaveSameEffects(original, changed *trace.Trace) bool {
	return slices.EqualFunc(listEffects(original), listEffects(changed), func(a, b *trace.Call) bool { return compareEffects(a, b) == 0 })
}

func compareEffects(a, b *trace.Call) int {
	order := cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Path, b.Path), cmp.Compare(a.NewPath, b.NewPath), cmp.Compare(a.Offset, b.Offset))
	if order != 0 {
		return order
	}
	return bytes.Compare(a.Data, b.Data)
}

// listEffects returns the script's own calls that change the file system or mark a label, in the order of compareEffects.
func listEffects(recorded *trace.Trace) (effects []*trace.Call) {
	for index := range recorded.Calls {
		if call := &recorded.Calls[index]; call.Parent == trace.None && finding.HasEffect(call) {
			effects = append(effects, call)
		}
	}
	slices.SortFunc(effects, compareEffects)
	return effects
}
