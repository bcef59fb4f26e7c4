package schedules

import (
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestCostlyVerificationWithdrawsOnlyTheGuaranteesOfSectors(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const source = `
def run(io, rank):
    file = io.create("/f")
    for step in range(100):
        io.write(file, 0, io.pattern(str(step), 100000))
        io.truncate(file, step * 7919 % 100000)
`
	const stepLimit = 300_000_000
	recorded := recordScript(t, source, workload.Options{ExecutionLimit: 1})[0]
	g, expected := testutil.RequireValue(persistence.Build(recorded))(t), stripefs.DeclareGuarantees(recorded.Servers)
	program, files, err := definition.FileAccess.OpenFileSystem(trace.Indexed{Trace: recorded, Order: g.Order})
	if err != nil {
		t.Fatal(err)
	}
	table := guard.NewTable(g)
	verified := testutil.RequireValue(graph.VerifyGuarantees(table, program, files.(graph.RecoveredFileSystem), expected))(t)
	if expected.OrdersSector, expected.OrdersTruncate = false, false; verified != expected || table.GetSolverStepCount() > stepLimit {
		t.Errorf("%d steps keep %+v, expected at most %d and %+v", table.GetSolverStepCount(), verified, stepLimit, expected)
	}
}

func TestRewriteLimitOrdersTheSectorsOfFilesWithinIt(t *testing.T) {
	t.Parallel()
	const source = `
def setup(io):
    for path in ("/once", "/twice"):
        io.write(io.create(path), 0, "0" * 8)

def run(io, rank):
    for path, offsets in (("/once", [0]), ("/twice", [0, 4])):
        file = io.open(path)
        for offset in offsets:
            io.write(file, offset, "1")
`
	recorded := recordScript(t, source, workload.Options{ExecutionLimit: 1})[0]
	countOutcomes := func(guarantees trace.Guarantees) int { return len(listContractOutcomes(t, recorded, nil, guarantees)) }
	unorderedCount, orderedCount := countOutcomes(trace.Guarantees{}), countOutcomes(trace.Guarantees{OrdersSector: true})
	if orderedCount >= unorderedCount {
		t.Fatalf("OrdersSector leaves %d outcomes, expected fewer than %d", orderedCount, unorderedCount)
	}
	for limit, expectedCount := range map[int64]int{1: unorderedCount, 2: orderedCount} {
		declared, limited := trace.Guarantees{OrderedRewriteLimit: limit}, definition
		limited.GetGuarantees = func([]trace.Server) trace.Guarantees { return declared }
		if verified, count := limited.VerifyGuarantees(recorded), countOutcomes(declared); verified != declared || count != expectedCount {
			t.Errorf("the limit %d keeps %+v with %d outcomes, expected %+v and %d", limit, verified, count, declared, expectedCount)
		}
	}
}
