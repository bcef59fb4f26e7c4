package render

import (
	"math/big"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestIncompleteSuiteHasNoPercentage(t *testing.T) {
	count := report.NewCount(big.NewInt(5))
	jobReport := report.Report{Status: report.Incomplete}
	jobReport.States, jobReport.Coverage = report.States{Total: count, Passed: count}, []report.CoverageEntry{{Kind: report.Suite}}
	if actual, expected := DescribeJob(jobReport), "incomplete; 5 crash states processed so far"; actual != expected {
		t.Errorf("DescribeJob returned %q, expected %q", actual, expected)
	}
}
