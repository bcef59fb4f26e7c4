package report

import (
	"cmp"
	"slices"
	"strings"
)

// LatentLimit is the CoverageKind which says that the job may have further latent findings.
const LatentLimit CoverageKind = "latent_limit"

// LatentFinding is a failure that the file system's contract permits, and that the job's build and models exclude. It
// has no witness and no states. Its fields are those of Finding, and are immutable.
type LatentFinding struct {
	Layer   string   `json:"layer"`
	Title   string   `json:"title"`
	Message string   `json:"message"`
	Files   []string `json:"files,omitempty"`
	// Orderings are those that the program relies on.
	Orderings []Ordering `json:"orderings"`
	Fix       string     `json:"fix"`
}

// NewLatentFinding returns found, a finding of a contract graph, without what describes its artificial servers.
func NewLatentFinding(found Finding) LatentFinding {
	latent := LatentFinding{Layer: found.Layer, Title: found.Title, Message: found.Message, Files: found.Files, Fix: found.Fix}
	getCall := func(o Operation) Operation {
		return Operation{Call: o.Call, Path: o.Path, Function: o.Function, Source: o.Source, Event: -1}
	}
	for _, o := range found.Orderings {
		latent.Orderings = append(latent.Orderings, Ordering{Kind: o.Kind, First: getCall(o.First), Second: getCall(o.Second)})
	}
	return latent
}

func compareLatentFindings(a, b LatentFinding) int {
	return cmp.Or(strings.Compare(a.Title, b.Title), strings.Compare(a.Fix, b.Fix))
}

// mergeLatentFindings keeps one finding per title and fix, with the files of all.
func mergeLatentFindings(current, added []LatentFinding) []LatentFinding {
	return mergeLists(current, added, compareLatentFindings, func(f LatentFinding) LatentFinding { return f },
		func(a, b LatentFinding) LatentFinding {
			least := slices.MinFunc([]LatentFinding{a, b}, func(a, b LatentFinding) int { return strings.Compare(a.Message, b.Message) })
			least.Files = uniteStrings(a.Files, b.Files)
			return least
		})
}
