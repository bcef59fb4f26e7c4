// Package exploretest runs an exploration as the units of a job do.
package exploretest

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/testutil"
)

// ExploreParts runs an exploration and all its parts, each with a new table and a new program. It returns the union of their
// results in table, and the number of parts.
func ExploreParts(t *testing.T, table *guard.Table, buildProgram func() task.Program, options explore.Options) (explore.Result, int) {
	t.Helper()
	var results []explore.ExportedResult
	for pending := []*explore.Part{options.Part}; len(pending) > 0; pending = pending[1:] {
		options.Part = pending[0]
		ownTable := guard.NewTable(table.GetGraph())
		result := testutil.RequireValue(explore.FindClasses(ownTable, buildProgram(), options))(t)
		var decoded explore.ExportedResult
		if err := codec.Unmarshal(codec.MustMarshal(result.Export(ownTable)), &decoded); err != nil {
			t.Fatal(err)
		}
		for index := range decoded.Parts {
			pending = append(pending, &decoded.Parts[index])
		}
		decoded.Parts = nil
		results = append(results, decoded)
	}
	return testutil.RequireValue(explore.ImportShards(table, results...))(t), len(results) - 1
}
