package mutants

import (
	"math/big"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestMajorityOfPagesIsTalliedExactly(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	finding := requireOneFinding(t, "--executions", "1", "--tally-budget", "3000", "--skip-fix-tests",
		"../../internal/class/check/testdata/readers/count-majority.fail.star")
	// A state fails if fewer than 32 of 64 pages persist, with or without the checksum's sector.
	expected := new(big.Int)
	for pageCount := range int64(32) {
		expected.Add(expected, new(big.Int).Binomial(64, pageCount))
	}
	if expected.Lsh(expected, 1); finding.FailedStates.String() != expected.String() {
		t.Errorf("%v states fail, expected %v", finding.FailedStates, expected)
	}
}
