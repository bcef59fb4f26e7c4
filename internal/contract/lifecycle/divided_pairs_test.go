package lifecycle

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/test/testutil"
)

var dividedScriptCount = flag.Uint64("divided-scripts", 32, "number of random scripts whose pairs are divided into cases or groups of ranks")

// dividedSource takes the rank count, the distance and the number of the votes of rank 0, and the body of restart. Three votes give enough
// counts for cases. Only the first restart of a rank changes files, so check describes what the second crash has left.
const dividedSource = `ranks, STRIDE = %d, %d
def setup(io):
    io.mkdir("/staging")
    for rank in range(ranks):
        io.write(io.create("/votes.%%d" %% rank, stripe_count = 1), 0, "-" * 3 * STRIDE)
        io.write(io.create("/data.%%d" %% rank, stripe_count = 1), 0, "0000")
        io.create("/staging/input.%%d" %% rank)
def run(io, rank):
    file = io.open("/votes.%%d" %% rank)
    for index in range(%d if rank == 0 else 0):
        if STRIDE == 1:
            io.write(file, index, "y")
        elif index == 0:
            io.write(file, 0, "y" * 3 * STRIDE) # No order of events separates the counts.
def restart(io, rank):
    data, input, output = "/data.%%d" %% rank, "/staging/input.%%d" %% rank, "/output.%%d" %% rank
    if io.exists("/restarted.%%d" %% rank):
        io.create("/repeated.%%d" %% rank)
        return
    io.create("/restarted.%%d" %% rank)
    io.fsync_dir("/")
    count = 0
    for index in range(3):
        if io.holds("/votes.%%d" %% rank, STRIDE * index, "y"):
            count += 1
%s
def describe_file(io, path):
    return io.read_file(path) if io.exists(path) else None
def report_description(io, description):
    fail(description)
def check_rank(io, rank):
    if io.exists("/repeated.%%d" %% rank):
        files = [describe_file(io, path %% rank) for path in ["/data.%%d", "/staging/input.%%d", "/output.%%d"]]
        io.for_each([(rank, files, io.exists("/staging"))], report_description)
def check(io):
    io.for_each(range(ranks), check_rank)
`

func drawDividedScript(random *rand.Rand, rankCount int) string {
	drawElement := func(elements ...string) string { return elements[random.IntN(len(elements))] }
	drawOwnStatement := func() string {
		return drawElement(
			"io.attempt(io.unlink, input)", "io.attempt(io.unlink, input)", "io.create(output)", "io.attempt(io.rename, input, output)",
			"io.write(io.open(data), 1, 'w')", "io.fsync(io.open(data))", "io.write(io.create(output), 0, 'o')",
			"io.attempt(io.fsync_dir, '/staging')",
		)
	}
	voteCount, statements := 1, []string(nil)
	if rankCount == 1 || random.IntN(4) == 0 {
		voteCount = 3
		statements = append(statements, drawElement("", "if rank == 0: ")+
			drawElement("io.write(io.open(data), count, '*')", "io.truncate(io.open(data), count)"),
			fmt.Sprintf("if count == %d: ", 1+random.IntN(2))+drawElement("io.create(output)", "io.unlink(input)"))
	}
	for range rankCount - 1 + random.IntN(2) {
		condition := drawElement("", "", fmt.Sprintf("if count == %d: ", random.IntN(voteCount+1)), fmt.Sprintf("if count != %d: ", random.IntN(voteCount+1)))
		statements = append(statements, condition+drawOwnStatement())
	}
	if rankCount > 1 && random.IntN(2) == 0 {
		statements = append(statements, "io.attempt(io.unlink, input)", drawElement(
			"io.attempt(io.rmdir, '/staging')", "io.attempt(io.rmdir, '/staging')", "io.attempt(io.mkdir, '/staging')",
			"io.mkdir('/empty.%d' % rank); io.attempt(io.rename, '/empty.%d' % rank, '/staging') or io.create(output)",
			"io.list_dir('/staging') or io.create(output)",
		))
	}
	return fmt.Sprintf(dividedSource, rankCount, []int{1, 512}[min(voteCount-1, random.IntN(8), 1)], voteCount, "    "+strings.Join(statements, "\n    "))
}

// evaluateInGroups returns the evaluations of each rank and of their deferred cases, or of all ranks if one depends on another.
func evaluateInGroups(rankCount int, evaluate func(ranks []int, cases *secondcrash.CaseSet) *secondcrash.Evaluation) (
	evaluations []*secondcrash.Evaluation, isDivided bool,
) {
	evaluateCases := func(ranks []int) (isIndependent bool) {
		for pending := []*secondcrash.CaseSet{nil}; len(pending) > 0; pending = pending[1:] {
			evaluation := evaluate(ranks, pending[0])
			if evaluation.HasDependentRanks {
				return false
			}
			for _, deferred := range evaluation.DeferredCases {
				pending = append(pending, &deferred)
			}
			evaluations = append(evaluations, evaluation)
		}
		return true
	}
	isDivided = rankCount > 1
	for rank := 0; isDivided && rank < rankCount; rank++ {
		isDivided = evaluateCases([]int{rank})
	}
	if !isDivided {
		evaluations = nil
		evaluateCases(nil)
	}
	return evaluations, isDivided
}

func TestDividedSecondCrashesIncludeEveryRealOutcome(t *testing.T) {
	t.Parallel()
	var groupedCount, deferringCount atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d evaluations had independent groups, and %d had cases", groupedCount.Load(), deferringCount.Load())
		if minimum := *dividedScriptCount / 8; groupedCount.Load() < minimum || deferringCount.Load() < minimum {
			t.Errorf("expected at least %d evaluations of each kind", minimum)
		}
	})
	for seed := *firstOutcomeSeed; seed < *firstOutcomeSeed+*dividedScriptCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, rankCount := rand.New(rand.NewPCG(seed, 4)), 1+int(seed%2)
			for attemptCount, pairCount := 0, 0; pairCount == 0; attemptCount++ {
				if attemptCount == 500 {
					t.Fatalf("%d scripts in a row exceed -pair-limit", attemptCount)
				}
				source := drawDividedScript(random, rankCount)
				g, program, options := recordWithModels(t, source, seed)
				var expected map[string]bool
				if expected, pairCount = listRealOutcomes(t, g, program); pairCount == 0 {
					continue
				}
				for name, evaluate := range map[string]func([]int, *secondcrash.CaseSet) *secondcrash.Evaluation{
					"execution": func(ranks []int, _ *secondcrash.CaseSet) *secondcrash.Evaluation {
						return testutil.RequireValue(secondcrash.EvaluateExecution(g, program, guard.Exported{}, explore.Options{Ranks: ranks}))(t)
					},
					"contract graph with deferred cases": func(ranks []int, cases *secondcrash.CaseSet) *secondcrash.Evaluation {
						options := explore.Options{Ranks: ranks, WorkBudget: 1}
						evaluation := testutil.RequireValue(secondcrash.EvaluateContract(g.Trace, nil, buildContractPhases, guard.Exported{}, cases, options))(t)
						deferringCount.Add(uint64(min(1, len(evaluation.DeferredCases))))
						return evaluation
					},
				} {
					evaluations, isDivided := evaluateInGroups(rankCount, evaluate)
					if isDivided {
						groupedCount.Add(1)
					}
					if missed := listMissedOutcomes(t, source, expected, evaluations...); len(missed) > 0 {
						t.Errorf("with %+v, the %s lacks %s for:\n%s", options, name, missed[0], source)
					}
				}
			}
		})
	}
}

// listMissedOutcomes returns the sorted messages of expected that no leaf of evaluations has.
func listMissedOutcomes(t *testing.T, source string, expected map[string]bool, evaluations ...*secondcrash.Evaluation) []string {
	missed := maps.Clone(expected)
	for _, evaluation := range evaluations {
		for _, leaf := range evaluation.Leaves {
			if leaf.Limit != nil {
				t.Fatalf("got the limit %v for:\n%s", leaf.Limit, source)
			}
			delete(missed, leaf.Failure.Message)
		}
	}
	return slices.Sorted(maps.Keys(missed))
}
