package lazydisk

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// extensionRun is consecutive layers that only write beyond an extent, with the one layer that has their effect on it.
type extensionRun struct {
	layers []*editLayer
	merged *editLayer
}

// selectLayers returns few layers with the effect of layers on x. They are valid until the next call. The replay
// of a log adds one layer per record, of which nearly all write before x, or extend the file beyond it.
func (r *resolver) selectLayers(layers []*editLayer, x extent) []*editLayer {
	selected, runStart, runCount := r.selectedLayers[:0], 0, 0
	endRun := func() {
		if run := selected[runStart:]; len(run) > 1 {
			selected, runCount = append(selected[:runStart], r.mergeExtensions(runCount, run)), runCount+1
		}
	}
	for _, layer := range layers {
		switch {
		case layer.written.end <= x.start:
		case layer.written.start >= x.end:
			selected = append(selected, layer)
		default:
			endRun()
			selected = append(selected, layer)
			runStart = len(selected)
		}
	}
	endRun()
	r.selectedLayers = selected
	return selected
}

// mergeExtensions returns the layer for one run of an extent, which is usually that of the previous extent.
func (r *resolver) mergeExtensions(runIndex int, layers []*editLayer) *editLayer {
	if runIndex == len(r.extensionRuns) {
		r.extensionRuns = append(r.extensionRuns, extensionRun{})
	}
	run := &r.extensionRuns[runIndex]
	if !slices.Equal(run.layers, layers) {
		start, conditions := layers[0].written.start, make([]guard.Guard, len(layers))
		for index, layer := range layers {
			start, conditions[index] = min(start, layer.written.start), layer.unions[len(layer.groups)]
		}
		union := r.table.UniteNested(conditions)
		merged := &editLayer{groups: []editGroup{{[]edit{{offset: start}}, union}}, unions: []guard.Guard{guard.False, union}}
		*run = extensionRun{slices.Clone(layers), merged}
	}
	return run.merged
}
