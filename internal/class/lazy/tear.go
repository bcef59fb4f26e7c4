package lazy

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// A CRC of unknown content can look like parts of known ones by chance. A value counts as torn only if its bytes also occur
// where a crash can tear a file that the call has read: at a sector boundary, at an end of a write, or at an end of the file.

// tearMargin exceeds the length of a field that holds a CRC.
const tearMargin = 24

// occursAtTear is the checksum.TearTest of scripts. It reports whether field occurs within tearMargin of a possible tear.
func (e *evaluator) occursAtTear(field string) bool {
	files := slices.Collect(maps.Values(e.files))
	if e.call.Overlay != nil {
		files = slices.AppendSeq(files, maps.Values(e.call.Overlay.sourceFiles))
	}
	trimmed := []byte(strings.Trim(field, "\x00"))
	return slices.ContainsFunc(files, func(f *file) bool {
		return bytes.Contains(f.getTearBytes(), trimmed) || bytes.Contains(f.getTearBytes(), bytes.ToUpper(trimmed))
	})
}

// getTearBytes returns the concatenation of the contents around each possible tear in the loaded cells.
func (f *file) getTearBytes() []byte {
	if f.tearCellCount == len(f.cells) {
		return f.tearBytes
	}
	f.tearBytes, f.tearCellCount = nil, len(f.cells)
	addWindow := func(variant string, offset int) {
		f.tearBytes = append(f.tearBytes, variant[max(0, offset-tearMargin):min(len(variant), offset+tearMargin)]...)
	}
	for _, index := range slices.Sorted(maps.Keys(f.cells)) {
		variants, next := f.cells[index].variants, f.cells[index+1]
		start := index * f.cellLength
		sizes := slices.DeleteFunc(slices.Clone(f.size.clampRange(start, start+f.cellLength+tearMargin).listValues()), func(size int64) bool {
			return size <= start || size >= start+f.cellLength+tearMargin || f.size.isConstant()
		})
		for ordinal, variant := range variants {
			for _, size := range sizes {
				addWindow(variant, int(size-start))
			}
			if ordinal > 0 {
				first, end := findDifference(variants[ordinal-1], variant)
				addWindow(variant, first)
				addWindow(variant, end)
			}
			if next != nil && (len(variants)*len(next.variants) > 1 || len(sizes) > 0) {
				for _, following := range next.variants {
					addWindow(variant, len(variant))
					addWindow(following, 0)
				}
			}
		}
	}
	return f.tearBytes
}

// findDifference returns the range outside which a and b, which have one length, are equal.
func findDifference(a, b string) (start, end int) {
	for end = len(a); end > 0 && a[end-1] == b[end-1]; {
		end--
	}
	for start < end && a[start] == b[start] {
		start++
	}
	return start, end
}
