package lazydisk

import (
	"iter"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// The replay of a log adds one layer per record, each under a condition that implies the one before. Such layers
// form a family, and a crash applies a prefix of it. Applying them in turn would form every combination instead.

// familySearchLimit is the number of families that a new layer may join. A reused log has one per generation.
const familySearchLimit = 32

// addLayer appends layer, or inserts it at the end of its family if no crash applies it together with a later layer.
func (l *editLog) addLayer(table *guard.Table, layer *editLayer) {
	condition, end := layer.getUnion(), len(l.layers)
	for range familySearchLimit {
		if end == 0 || len(layer.groups) > 1 {
			break
		}
		if last := l.layers[end-1]; len(last.groups) == 1 && table.IsEvidentImplication(condition, last.getUnion()) {
			layer.continuesFamily, l.layers = true, slices.Insert(l.layers, end, layer)
			return
		}
		for end--; l.layers[end].continuesFamily; {
			end--
		}
		if !table.IsEvidentImplication(condition, l.layers[end].getUnion().Not()) {
			break
		}
	}
	l.layers = append(l.layers, layer)
}

func (l *editLayer) getUnion() guard.Guard { return l.unions[len(l.unions)-1] }

// iterateFamilies yields one layer per family, with the effect of that family on x.
func iterateFamilies(table *guard.Table, layers []*editLayer, x extent) iter.Seq[*editLayer] {
	return func(yield func(*editLayer) bool) {
		for len(layers) > 0 {
			combined, count := layers[0], 1
			for count < len(layers) && layers[count].continuesFamily {
				count++
			}
			if count > 1 {
				combined = combineFamily(table, layers[:count], x)
			}
			if layers = layers[count:]; combined.written.end > x.start && !yield(combined) {
				return
			}
		}
	}
}

// combineFamily returns a layer with one group per prefix of family that has another effect on x.
func combineFamily(table *guard.Table, family []*editLayer, x extent) *editLayer {
	combined := new(editLayer)
	var edits []edit
	// minimumLength is how many bytes of x the file has after edits, whatever it had before.
	var minimumLength int64
	for _, layer := range family {
		if layer.written.end <= x.start || layer.written.start >= x.end && minimumLength == x.end-x.start {
			continue
		}
		added, condition := layer.groups[0].edits, layer.getUnion()
		if last := len(combined.groups) - 1; last >= 0 {
			combined.groups[last].condition = table.And(combined.groups[last].condition, condition.Not())
		} else {
			combined.unions, combined.written = []guard.Guard{condition}, wholeFile
		}
		if added[0].coversExtent(x) {
			edits = nil
		}
		edits, minimumLength = append(edits, added...), editLength(minimumLength, added, x)
		combined.groups = append(combined.groups, editGroup{edits, condition})
	}
	return combined
}
