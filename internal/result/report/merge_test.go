package report

import (
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func newSmallCount(value int64) Count { return NewCount(big.NewInt(value)) }

var (
	wordGenerator    = rapid.SampledFrom([]string{"a", "b", "c"})
	countGenerator   = rapid.Map(rapid.Int64Range(0, 9), newSmallCount)
	findingGenerator = rapid.Custom(func(t *rapid.T) Finding {
		finding := Finding{
			ID:             wordGenerator.Draw(t, "id"),
			Message:        wordGenerator.Draw(t, "message"),
			FailedStates:   countGenerator.Draw(t, "failed"),
			Files:          rapid.SliceOfN(wordGenerator, 0, 3).Draw(t, "files"),
			CrashedServers: rapid.SliceOfN(wordGenerator, 0, 2).Draw(t, "servers"),
		}
		if rapid.Bool().Draw(t, "hasCrash") {
			finding.Crash = &Crash{
				Cut:  rapid.SliceOfN(rapid.Int32Range(0, 1), 1, 1).Draw(t, "cut"),
				Lost: []LostRange{{Count: rapid.Int32Range(1, 2).Draw(t, "lost")}},
			}
		}
		return finding
	})
	summaryGenerator = rapid.Custom(func(t *rapid.T) Summary {
		return Summary{
			States:        States{Total: countGenerator.Draw(t, "total"), Failed: countGenerator.Draw(t, "failed")},
			Findings:      rapid.SliceOfN(findingGenerator, 0, 3).Draw(t, "findings"),
			Unexplorable:  []Unexplorable{{Reason: wordGenerator.Draw(t, "reason"), States: countGenerator.Draw(t, "states")}},
			Artifacts:     rapid.MapOf(wordGenerator, wordGenerator).Draw(t, "artifacts"),
			Configuration: Configuration{Contract: wordGenerator.Draw(t, "contract")},
			Coverage: Coverage{{
				Text:  wordGenerator.Draw(t, "text"),
				Count: rapid.Int64Range(0, 2).Draw(t, "count"),
				Level: rapid.Ptr(rapid.IntRange(0, 2), true).Draw(t, "level"),
				Items: rapid.SliceOfN(wordGenerator, 0, 2).Draw(t, "items"),
			}},
		}
	})
)

func encodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}

func mergeAll(summaries ...Summary) Summary {
	var merged Summary
	for _, summary := range summaries {
		merged.Merge(summary)
	}
	return merged
}

func TestMergeIgnoresOrderAndGrouping(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		summaries := rapid.SliceOfN(summaryGenerator, 1, 5).Draw(t, "summaries")
		shuffled := rapid.Permutation(summaries).Draw(t, "order")
		split := rapid.IntRange(0, len(shuffled)).Draw(t, "split")
		expected := encodeJSON(mergeAll(summaries...))
		if actual := encodeJSON(mergeAll(mergeAll(shuffled[:split]...), mergeAll(shuffled[split:]...))); actual != expected {
			t.Fatalf("merged = %s, expected %s", actual, expected)
		}
	})
}

func TestSmallerWorkloadRetractsNoFile(t *testing.T) {
	actual := mergeAll(Summary{Findings: Findings{
		{ID: "x", Files: []string{"/b"}, Crash: &Crash{}, Workload: &GeneratedWorkload{CallCount: 9}},
		{ID: "x", Files: []string{"/a"}, Crash: &Crash{}, Workload: &GeneratedWorkload{CallCount: 3}},
	}}).Findings[0]
	if actual.Workload.CallCount != 3 || !slices.Equal(actual.Files, []string{"/a", "/b"}) {
		t.Errorf("workload %+v and files %q, expected 3 calls and both files", actual.Workload, actual.Files)
	}
}

func TestMergeSharesNoMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		merged, added := mergeAll(summaryGenerator.Draw(t, "first")), summaryGenerator.Draw(t, "second")
		snapshot, expectedSnapshot := merged, encodeJSON(merged)
		merged.Merge(added)
		expected := encodeJSON(merged)
		clear(added.Artifacts)
		clear(added.Unexplorable)
		clear(added.Coverage[0].Items)
		for _, finding := range added.Findings {
			clear(finding.Files)
			clear(finding.CrashedServers)
			if finding.Crash != nil {
				clear(finding.Crash.Cut)
				clear(finding.Crash.Lost)
			}
		}
		if encodeJSON(merged) != expected || encodeJSON(snapshot) != expectedSnapshot {
			t.Fatal("Merge aliased its argument or modified an earlier copy")
		}
	})
}

func TestMergeKeepsTheSimplestWitness(t *testing.T) {
	merged := mergeAll(Summary{Findings: Findings{
		{ID: "x", FailedStates: newSmallCount(5), Files: []string{"/b"}},
		{ID: "x", Message: "power loss", CrashedServers: []string{"s0"}, Crash: &Crash{}, Files: []string{"/a"}},
		{ID: "x", Message: "process kill", Crash: &Crash{}, FailedStates: newSmallCount(2), Files: []string{"/a"}},
	}})
	actual := merged.Findings[0]
	if len(merged.Findings) != 1 || actual.Message != "process kill" || actual.FailedStates.String() != "7" ||
		!slices.Equal(actual.Files, []string{"/a", "/b"}) {
		t.Errorf("findings = %s", encodeJSON(merged.Findings))
	}
}

func TestEmptyListsAreNotNull(t *testing.T) {
	for _, value := range []any{Report{}, Report{Summary: Summary{Findings: Findings{{Crash: &Crash{}}}}}} {
		if encoded := encodeJSON(value); strings.Contains(encoded, "null") || !strings.Contains(encoded, `"total":"0"`) {
			t.Errorf("JSON = %s", encoded)
		}
	}
}

func TestContributionWithoutAnyFindingDoesNotPass(t *testing.T) {
	jobReport := Report{Status: Complete}
	if verdict := jobReport.GetVerdict(); verdict != VerdictPassed {
		t.Fatalf("the verdict without a contribution is %s, expected %s", verdict, VerdictPassed)
	}
	jobReport.Merge(Summary{ContractSummary: ContractSummary{Contributions: []Contribution{{FindingID: "0123456789ab"}}}})
	if verdict := jobReport.GetVerdict(); verdict != VerdictUnknown {
		t.Errorf("the verdict is %s, expected %s", verdict, VerdictUnknown)
	}
}
