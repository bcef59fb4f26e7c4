package schedules

import (
	"bytes"
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/stripefstest"
	"lakemoor.example/crashcut/test/testutil"
)

func TestStripefsKeepsItsDeclaredGuarantees(t *testing.T) {
	t.Parallel()
	runOnRandomScripts(t, func(t *testing.T, source string, options workload.Options) int {
		executions := recordScript(t, source, options)
		for _, recorded := range executions {
			declared := stripefs.DeclareGuarantees(recorded.Servers)
			if verified := definition.VerifyGuarantees(recorded); verified != declared {
				t.Fatalf("with %+v, execution %d keeps %+v of %+v in\n%s",
					options, recorded.Execution.Index, verified, declared, source)
			}
		}
		return len(executions)
	})
}

func TestBrokenGuaranteeIsWithdrawn(t *testing.T) {
	t.Parallel()
	all := trace.Guarantees{AtomicSizes: true, OrdersDirectory: true, SyncsVisibleCalls: true, SyncedRenames: trace.AllRenames}
	withoutOrder, withoutRenames, overstated := all, all, definition
	withoutOrder.OrdersDirectory, withoutRenames.SyncedRenames = false, trace.NoRenames
	overstated.GetGuarantees = func([]trace.Server) trace.Guarantees { return all }
	for _, c := range []struct {
		model, calls string
		expected     trace.Guarantees
	}{
		{"ext4-ordered", `io.create("/a"); io.create("/b")`, all},
		{"unordered", `io.create("/a"); io.create("/b")`, withoutOrder},
		{"unordered", `io.create("/a"); io.unlink("/old")`, withoutOrder},
		{"unordered", `io.write(io.open("/old"), 0, "x"); io.create("/a")`, withoutOrder},
		{"unordered", `file = io.create("/a"); io.write(file, 0, "x"); io.fsync(file)`, withoutOrder},
		{"ext4-ordered", `[io.create("/%d" % index) for index in range(600)]`, all},
		{"unordered", `[io.create("/%d" % index) for index in range(600)]`, withoutOrder},
		{"ext4-ordered", `io.rename("/old", "/a")`, withoutRenames},
		{"btrfs", `io.rename("/old", "/a")`, all},
	} {
		source := "def setup(io):\n  io.create('/old')\ndef run(io, rank):\n  " + c.calls
		first := recordScript(t, source, workload.Options{MetadataModel: c.model, ExecutionLimit: 1})[0]
		if verified := overstated.VerifyGuarantees(first); verified != c.expected {
			t.Errorf("%s on %s keeps %+v, expected %+v", c.calls, c.model, verified, c.expected)
		}
	}
}

func TestGraphHasTheSizesOfASegmentedWrite(t *testing.T) {
	t.Parallel()
	data := make([]byte, 3*trace.PageSize)
	for index := range data {
		data[index] = 'a' + byte(index/trace.PageSize)
	}
	for firstLength, expected := range map[int]bool{len(data): true, trace.PageSize: false} {
		run := func(session *stripefs.Session) error {
			testutil.RequireValue(session.Create("/file", stripefs.GetDefaultLayout()))(t)
			client := session.GetClient()
			file := testutil.RequireValue(client.LookupPath("/file"))(t)
			write := recorder.Call{Name: "write", Path: "/file", FileID: uint64(file.ID), Data: data}
			return session.TraceCall(write, func(*recorder.Call) error {
				err := client.Write(file, data[:firstLength], 0)
				return errors.Join(err, client.Write(file, data[firstLength:], int64(firstLength)))
			})
		}
		recorded := stripefstest.Record(t, workload.Options{}, stripefstest.Program{RankCount: 1, Run: run})
		verified := definition.VerifyGuarantees(recorded)
		if verified.AtomicSizes != expected {
			t.Errorf("a write that first sets the size %d keeps %+v, expected AtomicSizes %v", firstLength, verified, expected)
		}
		requireSubset(t, recorded, listRealOutcomes(t, recorded), listContractOutcomes(t, recorded, nil, verified))
	}
}

func TestOrderInASectorIsWithdrawnFromAClientThatDelaysAWrite(t *testing.T) {
	t.Parallel()
	for _, isDelayed := range []bool{false, true} {
		run := func(session *stripefs.Session) error {
			testutil.RequireValue(session.Create("/file", stripefs.GetDefaultLayout()))(t)
			client, offsets := session.GetClient(), [][]int64{{0}, {1}}
			file := testutil.RequireValue(client.LookupPath("/file"))(t)
			if isDelayed {
				offsets = [][]int64{{}, {1, 0}}
			}
			writeByte := func(offset int64) error {
				write := recorder.Call{Name: "write", Path: "/file", FileID: uint64(file.ID), Offset: offset, Data: []byte("x")}
				return session.TraceCall(write, func(*recorder.Call) (err error) {
					for _, sent := range offsets[offset] {
						err = errors.Join(err, client.Write(file, write.Data, sent))
					}
					return err
				})
			}
			return errors.Join(writeByte(0), writeByte(1))
		}
		recorded := stripefstest.Record(t, workload.Options{}, stripefstest.Program{RankCount: 1, Run: run})
		verified, expected := definition.VerifyGuarantees(recorded), stripefs.DeclareGuarantees(recorded.Servers)
		if expected.OrdersSector = !isDelayed; verified != expected {
			t.Errorf("with isDelayed %v, the execution keeps %+v, expected %+v", isDelayed, verified, expected)
		}
		requireSubset(t, recorded, listRealOutcomes(t, recorded), listContractOutcomes(t, recorded, nil, verified))
	}
}

func TestOrderOfATruncateIsWithdrawnFromAClientThatRemovesTheLastPageFirst(t *testing.T) {
	t.Parallel()
	for firstSize, expected := range map[int64]bool{0: true, trace.PageSize: false} {
		run := func(session *stripefs.Session) error {
			created := testutil.RequireValue(session.Create("/file", stripefs.GetDefaultLayout()))(t)
			err := created.WriteAt(bytes.Repeat([]byte("x"), 2*trace.PageSize), 0)
			client := session.GetClient()
			file := testutil.RequireValue(client.LookupPath("/file"))(t)
			truncate := recorder.Call{Name: "truncate", Path: "/file", FileID: uint64(file.ID)}
			return errors.Join(err, created.Sync(), session.TraceCall(truncate, func(*recorder.Call) error {
				return errors.Join(client.Truncate(file, firstSize), client.Truncate(file, 0))
			}))
		}
		recorded := stripefstest.Record(t, workload.Options{}, stripefstest.Program{RankCount: 1, Run: run})
		verified := definition.VerifyGuarantees(recorded)
		if verified.OrdersTruncate != expected {
			t.Errorf("a truncate that first sets the size %d keeps %+v, expected OrdersTruncate %v", firstSize, verified, expected)
		}
	}
}

func TestGuaranteeThatOnlyAnotherClassBreaksIsWithdrawn(t *testing.T) {
	t.Parallel()
	const source = `
ranks = 2
def setup(io):
    for path in ["/a", "/b", "/c", "/e"]:
        io.mkdir(path)
def run(io, rank):
    if rank == 1:
        for path in ["/a/x", "/b/x", "/c/x"]:
            io.create(path)
    elif not io.exists("/a/x") and io.exists("/b/x") and not io.exists("/c/x"):
        io.create("/e/data")
        io.create("/e/done")
def check(io):
    if io.exists("/e/done") and not io.exists("/e/data"):
        fail("reordered")
`
	misdeclared := definition
	misdeclared.GetGuarantees = func([]trace.Server) trace.Guarantees { return trace.Guarantees{OrdersDirectory: true} }
	executions := recordScript(t, source, workload.Options{NewSelector: misdeclared.NewSelector, ExecutionLimit: 1, MetadataModel: "unordered"})
	if !misdeclared.VerifyGuarantees(executions[0]).OrdersDirectory {
		t.Fatal("the first execution breaks OrdersDirectory, expected only another class to")
	}
	// The new call sites retain the failing execution in any case. The graph must not call its failure hidden.
	if summary := finding.DecodeContractSummary(executions[0].Execution); len(summary.LatentFindings) > 0 || len(summary.Contributions) == 0 {
		t.Errorf("the contract graphs have the result %+v, expected a confirmed finding and no latent one", summary.ContractSummary)
	}
}

func TestVerificationOfAppendedLinesTakesFewSolverSteps(t *testing.T) {
	t.Parallel()
	const source = `
def run(io, rank):
    file = io.create("/log")
    for index in range(400):
        io.write(file, 90 * index, ("%d " % index * 90)[:90])
    io.fsync(file)
`
	const stepLimit = 400_000
	recorded := recordScript(t, source, workload.Options{})[0]
	g, declared := testutil.RequireValue(persistence.Build(recorded))(t), stripefs.DeclareGuarantees(recorded.Servers)
	program, files, err := definition.FileAccess.OpenFileSystem(trace.Indexed{Trace: recorded, Order: g.Order})
	if err != nil {
		t.Fatal(err)
	}
	table := guard.NewTable(g)
	verified := testutil.RequireValue(graph.VerifyGuarantees(table, program, files.(graph.RecoveredFileSystem), declared))(t)
	if stepCount := table.GetSolverStepCount(); verified != declared || stepCount > stepLimit {
		t.Errorf("%d steps keep %+v, expected at most %d and %+v", stepCount, verified, stepLimit, declared)
	}
}
