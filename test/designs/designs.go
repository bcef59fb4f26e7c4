// Package designs describes variants of stripefs that add what storage developers commonly build, each in a
// correct form and with seeded bugs. A variant is an edited build, so stripefs itself stays small.
package designs

import (
	"embed"
	"path"
	"slices"

	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

// Design is one variant. Each is defined in a file of its own.
type Design struct {
	Name, Description string
	// Edits turn stripefs into the correct form.
	Edits []overlay.Edit
	// Bugs have the edits that follow those. Their workloads are in testdata/workloads.
	Bugs []mutants.Mutant
}

// ListDesigns returns all designs.
func ListDesigns() []Design {
	return []Design{
		storageLog,
		metadataLog,
		blockChecksums,
		mirroring,
		buddyMirroring,
		backgroundCollector,
		clientCache,
		batchedSizes,
		compressedCheckpoints,
		incrementalCheckpoints,
		asynchronousCheckpoints,
	}
}

// ListBuilds returns the correct form, and then the bugs with all their edits, under the names DESIGN.BUG.
func (d Design) ListBuilds() []mutants.Mutant {
	builds := []mutants.Mutant{{Name: d.Name, Description: d.Description, Edits: d.Edits, Expected: mutants.Passed}}
	for _, bug := range d.Bugs {
		bug.Name, bug.Edits = d.Name+"."+bug.Name, slices.Concat(d.Edits, bug.Edits)
		builds = append(builds, bug)
	}
	return builds
}

//go:embed testdata/sources
var sources embed.FS

// addSource returns the edit that creates file from the one of the same base name in testdata/sources.
func addSource(file string) overlay.Edit {
	content, err := sources.ReadFile("testdata/sources/" + path.Base(file))
	if err != nil {
		panic(err)
	}
	return overlay.Edit{File: file, New: string(content), IsNewFile: true}
}
