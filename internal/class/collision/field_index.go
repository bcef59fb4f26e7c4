package collision

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/checksum"
)

// fewLengthsLimit is the number of lengths up to which the bytes around all of them are a negligible share of all CRCs.
const fewLengthsLimit = 32

// LengthRange is the lengths from Minimum to Maximum.
type LengthRange struct{ Minimum, Maximum int }

// fieldIndex maps bytes to the range of the bounds near which they occur. A bound is a length of the data, or negative for its start.
type fieldIndex map[string]LengthRange

func (x fieldIndex) addBound(field string, bound int) {
	known, isKnown := x[field]
	if !isKnown {
		known = LengthRange{bound, bound}
	}
	x[field] = LengthRange{min(known.Minimum, bound), max(known.Maximum, bound)}
}

func (x fieldIndex) listBounds(sum checksum.Sum, encoders []Encoder) (bounds []LengthRange) {
	for _, encode := range encoders {
		if known, isKnown := x[strings.Trim(encode(sum), "\x00")]; isKnown {
			bounds = append(bounds, known)
		}
	}
	return bounds
}

// ListArtifactLengths returns the lengths of the data at which sum is pattern next to its end. At any other length,
// the bytes are equal only by chance. The result is empty if the length does not decide whether sum is an artifact.
func (m *Mixtures) ListArtifactLengths(sum checksum.Sum, encoders []Encoder) []LengthRange {
	if len(m.pieceCounts) <= fewLengthsLimit || IsFillerOrPattern(sum, nil, encoders) {
		return nil
	}
	bounds := m.indexPatterns().fields.listBounds(sum, encoders)
	if slices.ContainsFunc(bounds, func(bound LengthRange) bool { return bound.Minimum < 0 }) {
		return nil
	}
	return bounds
}
