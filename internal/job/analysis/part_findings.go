package analysis

import (
	"cmp"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/result/report"
)

// encodedFinding is a report.Finding with its sort keys. Hundreds of parts may report the same ID, and the join decodes one.
type encodedFinding struct {
	ID string
	// LossCount is the number of losses in the first crash.
	LossCount int
	Encoded   []byte
}

func encodeFindings(findings []report.Finding) (encoded []encodedFinding) {
	for _, found := range findings {
		encoded = append(encoded, encodedFinding{found.ID, len(cmp.Or(found.Crash, new(report.Crash)).Lost), codec.MustMarshal(found)})
	}
	return encoded
}

// decodeSmallestFindings returns the first of candidates with the lowest LossCount for each ID, sorted by ID. It modifies candidates.
func decodeSmallestFindings(candidates []encodedFinding) ([]report.Finding, error) {
	slices.SortStableFunc(candidates, func(a, b encodedFinding) int { return cmp.Or(cmp.Compare(a.ID, b.ID), a.LossCount-b.LossCount) })
	candidates = slices.CompactFunc(candidates, func(a, b encodedFinding) bool { return a.ID == b.ID })
	findings := make([]report.Finding, len(candidates))
	for index, candidate := range candidates {
		if err := codec.Unmarshal(candidate.Encoded, &findings[index]); err != nil {
			return nil, fmt.Errorf("decode the finding %q of a restart part: %w", candidate.ID, err)
		}
	}
	return findings, nil
}
