package report

import "testing"

func TestAcceptanceIDOfASuiteFindingDependsOnAllItsWorkloads(t *testing.T) {
	mergeIDs := func(ids ...string) (merged Summary) {
		for _, id := range ids {
			merged.Merge(Summary{Findings: Findings{{AcceptanceID: id, ID: "cause", Workload: &GeneratedWorkload{}}}})
		}
		return merged
	}
	for _, merged := range []Summary{mergeIDs("ffffffffffff", "000000000002", "000000000005"), mergeIDs("000000000005", "ffffffffffff", "000000000002")} {
		if len(merged.Findings) != 1 || merged.Findings[0].ID != "cause" || merged.Findings[0].GetAcceptanceID() != "000000000006" {
			t.Errorf("findings %+v, expected one with the sum of the IDs", merged.Findings)
		}
	}
}
