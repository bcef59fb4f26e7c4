package check_test

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// majoritySource takes the number of blocks, the last marked step, and the statement of a branch where most blocks are old.
// No state has step = 1, which is hard to prove.
const majoritySource = `COUNT = %d
def setup(io): io.write(io.create("/table", stripe_count = 1), 0, "o" * 4096 * COUNT)
def run(io, rank):
    file = io.open("/table")
    io.write(file, 0, "n" * 4096 * COUNT)
    io.fsync(file)
    for step in range(%d): io.mark("step %%d" %% (step + 1))
def check(io):
    new_count = len([i for i in range(COUNT) if io.holds("/table", 4096 * i, "n")])
    old_count = len([i for i in range(COUNT) if io.holds("/table", 4096 * i, "o")])
    if old_count > COUNT // 2:
        step = 1 if new_count > COUNT // 2 else 0
        %s
`

func TestAllowedLabelInAHardBranchNeedsNoSearch(t *testing.T) {
	t.Parallel()
	const maximumStepRatio = 2
	for _, statement := range []string{
		`if io.reached("step %d" % (step + 1)): fail("lost")`,
		`if step and io.reached("step %d" % 2) or io.reached("step 1"): fail("lost")`,
	} {
		countSolverSteps := func(lastStep int) int64 {
			f := newFixture(t, fmt.Sprintf(majoritySource, 48, lastStep, statement), workload.Options{})
			result, stepCount := f.findClasses(false, 0), f.table.GetSolverStepCount()
			if err := f.program.Oracle[0].Validate(); err != nil || f.isPossible(result.failed) {
				t.Errorf("%q has the error %v and the leaves %+v, expected neither", statement, err, result.Leaves)
			}
			return stepCount
		}
		if unmarked, marked := countSolverSteps(1), countSolverSteps(2); unmarked > maximumStepRatio*marked {
			t.Errorf("%q takes %d solver steps, expected at most %d times the %d of a marked label", statement, unmarked, maximumStepRatio, marked)
		}
	}
}

func TestUnmarkedLabelIsAnErrorOnlyIfAStateAsksForIt(t *testing.T) {
	t.Parallel()
	for statement, isError := range map[string]bool{
		`step and io.reached("step %d" % 2)`:                            false,
		`step or io.reached("step %d" % 2)`:                             true,
		`io.reached("step 1"); step or io.reached("step %d" % 2)`:       false,
		`io.reached("step 1"); step and io.reached("setp")`:             false,
		`io.reached("step 1"); step or io.reached("setp")`:              true,
		`step and io.reached("setp"); step or io.reached("setp")`:       true,
		`step and io.reached("step %d" % 2); io.reached("step %d" % 3)`: true,
	} {
		f := newFixture(t, fmt.Sprintf(majoritySource, 12, 1, statement), workload.Options{})
		f.findClasses(false, 0)
		if err := f.program.Oracle[0].Validate(); (err != nil) != isError || isError && !strings.Contains(err.Error(), "test.star:13: io.reached") {
			t.Errorf("%q has the error %v, expected isError = %t", statement, err, isError)
		}
	}
}
