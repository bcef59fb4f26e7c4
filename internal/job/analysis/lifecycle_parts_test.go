package analysis

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/graphtest"
)

func TestRestartJoinReadsOutputsWithoutPartFindings(t *testing.T) {
	graph := graphtest.BuildFiveNodeGraph(t)
	crash := graph.NewSet()
	newOutput := func(index int, message string) (output restartOutput) {
		found := report.Finding{ID: "a", Message: message, Crash: new(graph.EncodeCrash(crash)), Orderings: make([]report.Ordering, 1)}
		blob := codec.MustMarshal(map[string]any{"Path": []int{index}, "Result": protocol.LifecycleResult{Findings: []report.Finding{found}}})
		if err := codec.Unmarshal(blob, &output); err != nil {
			t.Fatal(err)
		}
		return output
	}
	withoutLoss := newOutput(1, "no loss")
	crash.Add(graph.GetEventNode(0))
	withLoss := newOutput(0, "one loss")

	table := guard.NewTable(graph)
	explanation := explain.RestoreExplanation(table, table.Export(nil), nil)
	if err := (&classUnit{graph: graph}).addRestartOutputs(explanation, []restartOutput{withLoss, withoutLoss}); err != nil {
		t.Fatal(err)
	}
	findings := explanation.ListFindings()
	if len(findings) != 1 {
		t.Fatalf("addRestartOutputs added %d findings, expected 1", len(findings))
	}
	if expected := "no loss"; findings[0].Message != expected {
		t.Errorf("addRestartOutputs added the finding with the message %q, expected %q", findings[0].Message, expected)
	}
}
