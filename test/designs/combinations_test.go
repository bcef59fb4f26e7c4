package designs

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// combinedBuild is a bug that shares one compilation with the other bugs of its design.
type combinedBuild struct {
	edits          []overlay.Edit
	getCombination func() (*overlay.Combination, error)
}

// combinedBuilds has the names of Design.ListBuilds as keys.
var combinedBuilds = func() map[string]combinedBuild {
	builds := map[string]combinedBuild{}
	stock := Design{Bugs: slices.Concat(faultBugs, laterFaultBugs, formerLosses)}
	for _, design := range slices.Concat(ListDesigns(), faultDesigns, []Design{stock}) {
		variants := map[string][]overlay.Edit{}
		getCombination := sync.OnceValues(func() (*overlay.Combination, error) {
			return overlay.Combine(context.Background(), "./cmd/stripefs", variants, design.Edits...)
		})
		for _, bug := range design.Bugs {
			name := bug.Name
			if design.Name != "" {
				name = design.Name + "." + name
			}
			variants[name] = bug.Edits
			builds[name] = combinedBuild{slices.Concat(design.Edits, bug.Edits), getCombination}
		}
	}
	return builds
}()

// buildTarget returns the path of the target of build.
func buildTarget(t *testing.T, build mutants.Mutant) string {
	t.Helper()
	targetPath := filepath.Join(t.TempDir(), "target")
	var executable []byte
	if combined, exists := combinedBuilds[build.Name]; exists && slices.Equal(combined.edits, build.Edits) {
		executable = testutil.RequireValue(combined.getCombination())(t).GetExecutable(build.Name)
	}
	var err error
	if executable == nil {
		t.Log("building the target by itself")
		err = build.BuildTarget(t.Context(), targetPath)
	} else {
		err = durable.WriteExecutable(targetPath, func(file *os.File) error { _, err := file.Write(executable); return err })
	}
	if err != nil {
		t.Fatal(err)
	}
	return targetPath
}
